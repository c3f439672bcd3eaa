# A gateway that cannot reach a stream's leader

[The independent check](../reviews/independent-check-0.4.md) saw timeouts and repeated fences in a partition where one node reached both sides, while other faults overlapped.
`PartialPartitionIT` isolates the partition: five processes in a migration, with a relay for each ordered pair of nodes. Each figure is from one run on a shared machine.

| The gateway reaches | Before | After |
|---|---|---|
| No member that follows the leader of the user's stream | It stayed ready. No request was answered in 15 s, and its connected client missed an edit that another node had confirmed | Readiness failed within 6 s, and requests were refused after 7 s |
| The followers, but not the leader | It stayed ready and answered requests, but refused connects, which read the head at the leader | Readiness failed after 4 s |
| No member that follows the leader of the other stream | It fenced that stream every 0.85 s, and a confirmation took about 700 ms after each lift. Measured in the 7 s before the fix takes effect | The fences ended when it refused requests, after 6.7 s |

The fences were not those of `RecoveryFence`. The gateway bypassed a stream from which it heard nothing, and the stream, which was healthy, lifted each fence. Each fence skipped 2^28
counters. That cannot exhaust them, because the writer skips only one second's worth per second once the counter has reached the clock.

## Options

- **Relay the feed and the head reads through another node.** Clients would not move, but the node between the sides need not be a member, so every node would need a relay for feeds. Not built.
- **Fail readiness whenever a feed is silent.** A stream that is down for everyone would then make all gateways unready, including for other rule sets.
- **Ask the other gateways (chosen).** Nothing that a node already had showed whether the stream was up elsewhere, so this needs one new call, which is made only while a feed is silent and a member
  misses its heartbeats. The timeouts and the eviction are those of a node that has lost its cluster.

The peer proves its claim by reading the head, because its own feed counts as live for 3 s after a leader has failed. It must also have every feed that the caller has. Otherwise two sides
with one stream each would both fail their readiness.

## Costs

In the five-node partition only the node between the sides stayed ready, so it receives all clients. That also happens if no user is routed to the lost stream at the moment.
A stream whose leader cannot reach the metadata's leader cannot lift a fence, and publishes nothing until it can; this change does not address that.
