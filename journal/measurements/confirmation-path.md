# The tail of a confirmation

## Problem

At the peak the p99 was 112 to 167 ms against a target of 50, and stage histograms could not say why one request was slow.

## Traces

Each node writes timestamps into a ring, keyed by the request's nonce or its bump's checkpoint ID. No message carries trace data, so no wire format
changed. The benchmark polls the rings and joins them. The same polls bound each node's clock offset, as NTP does, in windows of 10 s.
A thread that wakes every 2 ms finds pauses and their cause, and runs only while the ring is polled.

The first run on separate machines had no traces at all: the poller lacked the plan's certificate authority, and skips a node that it cannot read.
`BenchPlanIT` now requires traces.

## Runs

Half the peak (200,000 clients, 15,000 writes/s) with a twentieth of the hot documents, on six machines of 8 cores, with the simulator on six more.
They talk through user-space tunnels, with a round trip of 2 to 3 ms. Each row is **one run** of 50 s (the first, 60 s) after 45 s of warm-up, with no
violation. The benchmark rated all of them invalid, because the source's write p99 was above 20 ms. Differences under 10 ms in a p99 are noise.

"Source" is `bump_wait`, `source_write` and `delivery`, and "service" the rest of the trace. "Own share" adds the client's legs, for a fifth of the clients.

| Code; collector and heap | Confirmation p50 / p99 | Source mean / p99 | Service mean / p99 | Own share p99 | Propagation p99 | Cores |
|---|---|---|---|---|---|---|
| Changes 1 to 3; G1, growing | 47 / 122 | | | | 230 | 14.5 |
| No change; G1, 4 GB fixed | 46 / 88 | 24.6 / 50 | 18.1 / 46 | 63 | 206 | 14.9 |
| Changes 1 to 4; the same | 40 / 86 | 19.1 / not recorded | 17.2 / not recorded | 80 | 204 | 14.8 |
| Changes 1 to 6; the same | 38 / 73 | 18.3 / 34 | 15.8 / 39 | 49 | 151 | 15.6 |
| **Changes 1 to 7; the launcher's defaults (kept)** | 39 / 71 | 19.0 / 34 | 15.4 / 36 | 43 | 148 | 15.6 |
| Changes 1 to 6; Shenandoah, 6 GB | 40 / 84 | 19.3 / 35 | 16.7 / 49 | 55 | 152 | 16.2 |
| Shenandoah, and two bumps in flight | 44 / 86 | 20.3 / 35 | 19.6 / 54 | 41 | 154 | 16.5 |
| Shenandoah, and a change of reader after at most 6 ms instead of 24 | 43 / 92 | 20.9 / 39 | 18.8 / 49 | 72 | 160 | 16.6 |
| Changes 1 to 6; JDK 25, ZGC, 6 GB | 49 / 93 | 25.8 / 55 | 19.1 / 49 | 52 | 157 | 16.0 |

Two more runs were lost. In one, the source's writes stalled (p99 222 ms). In the other, a faulty script killed all nodes four times under load, and requests stayed unanswered.

**The targets of 50 ms and 25 ms are missed.** The kept configuration's stages, with the limit that a round trip r of 2.7 ms allows:

| Stage | Mean | p99 | Limit | Share of the slowest 1%'s excess |
|---|---|---|---|---|
| Client's legs | 5.2 | 25 | r + 0.5 = 3.2 | Not traced |
| `submit` | 1.8 | 7 | 1.4 | 7% |
| `bump_wait` | 4.9 | 15 | 2.9 | 25% |
| `source_write` | 9.4 | 18 | 5.7 | 16% |
| `delivery` | 4.6 | 11 | 4.4 | 7% |
| `spool` | 5.2 | 18 | 1.4 | 20% |
| `evaluation` | 0.9 | 4 | 0.5 | 5% |
| `raft` | 5.3 | 14 | 4.6 | 11% |
| `feed`, `socket` | 2.1 | 9, 2 | 1.4 | 9% |

By cause, 47% of that excess was the source's, 34% had no stall on either node, and 15% was the collector's. In most runs the largest parts of the 34% are on
links from a reader to a leader, so it is probably the tunnel. `spool` is furthest from its limit. It includes the lag of a stream's own reader behind the first, one
request in flight for each stream, and the transfer of all events since the previous bump.

## Each change

Changes 1 and 2 were measured on a busy machine with six nodes, in two alternated pairs of runs that differed by changes 1 to 6.

| Change | Its own effect | Cost |
|---|---|---|
| 1. A standby writer takes a request that is twice as slow as usual | With three pauses of 200 ms in 6 s, `submit` p99 fell from 200 and 205 ms to 17 and 26 | The writer has 280 of the 300 bumps a second |
| 2. The leader publishes when any majority has synced, from the I/O thread | With 30 ms added to one node's syncs, `raft` p90 fell from 42 and 49 ms to 4 and 10 | It covers three entries; the next waits for the leader's disk |
| 3. Feed subscriptions are indexed by bucket | One lookup for each operation instead of one for each gateway. Not measured alone; with 2, `raft` and `feed` fell by 0.9 ms | A subscription that ends costs a pass over the index. **Reverted**: it [collapsed at the peak](../replication/ingest.md#at-the-peak) |
| 4. Cluster connections select CUBIC or Reno instead of BBR | Not measured alone | None |
| 5. The writer avoids nodes with a spool | `submit` mean 2.6 to 1.6 ms, p99 13 to 7 | None |
| 6. Feeds hold other people's writes for 50 ms, not 100 | Propagation mean 111 to 85 ms, p99 204 to 151 | About 0.8 cores at half the peak |
| 7. The launcher commits the heap | Each full node's longest pause was 22 to 91 ms instead of 179 to 394. The growing heap's run also included the snapshot | Up to 4 GiB from the start |

Requests are no longer announced to a stream's leader, because a spool replies at each sentinel event anyway. That was not measured. A gateway resent only one request a second to a
stream that committed nothing, and all of them once it advanced, which [failed at the peak](../replication/ingest.md#at-the-peak).

## Wrong guesses, and what was not built

- **A concurrent collector** was expected to remove most of the service's tail. Shenandoah and ZGC cut a full node's mean pause from 5 to 12 ms to 1 or 2, and the
  p99 did not fall. They cost about 0.5 cores. G1 stays. Try again on a network that is not the larger cause.
- **Two bumps in flight**, half a write apart, saved 1.6 ms of `bump_wait`. The source's write then took 2.5 ms longer, and 135 bumps a second instead of 101
  made the later stages slower. The experiment was not committed.
- **Changing to the other reader sooner** made `spool` slower (7.1 ms against 5.9), probably because each change fetches events twice.
- **Sending an entry to gateways during replication** would leave a commit notice on the same hop. `feed` is within 0.4 ms of that hop's limit.
- **Publishing without Raft** was modelled by removing the `raft` stage from each trace. In seven runs the traced mean fell by 5.3 to 6.8 ms and the p99 by 8 to
  15 ms: at best from 61 to 54, before the client's legs. That is an upper bound, because the design also waits for a majority of spools to sync, and triples
  the traffic on the `spool` links, which cause more of the tail than Raft does. It would not reach 50 ms here, so it was not built or simulated.
- Not measured: the full peak, and a tenth of it on one machine. Not tried: several requests in flight to a spool, and followers that keep a warm subscription.
