# Disconnecting clients only while other nodes can take them

The shipped `haproxy.cfg` had never run as shipped. The harness removed its TLS and added `check-ssl` itself, which the file lacked, so every real
installation answered 503. With that corrected, `on-marked-down shutdown-sessions` had three more faults.
The script has since [replaced HAProxy's checks with its own probes](probes-under-congestion.md).

## HAProxy

HAProxy 2.6.12 before three mock nodes with TLS and nine streams, on a shared machine. "Before" has `check-ssl` added.

| Case | Before | With `haproxy-failover.lua` |
|---|---|---|
| All nodes pause for 1.5 s, three times: streams closed | 9, at the first pause | 0 |
| One node pauses: its streams close after | 917 ms | 1,017 ms |
| The same after a reload | Not within the pause of 3 s | 1,069 ms |
| Checkpoint requests that reach their stream's node after a reload | 3 of 9 | 9 of 9 |
| A token of 32 KiB | 400 | 200 |

With 5,000 streams the process grew by 80 KB for each, and used 4.6 ms of CPU for each connect. Idle, the checks and the script took 4.5% of a core.
With 36 servers they took 40%, and 5% without TLS, so most of it is the checks' handshakes.

| Option | Why not |
|---|---|
| Longer check timeouts | They only move the threshold, and every silent node's clients pay for them |
| `hard-stop-after` for the old process | It disconnects every client at each reload |
| Changing certificates and servers through the runtime API | Operators and certificate tools reload anyway |
| A script that reads its own process's check results | An old process stops its checks. The status socket always belongs to the newest process, so one code path serves both |

None of these four was built. `show servers state` was the first choice for the script, and `show stat` replaced it because its `check_status` keeps the last result while the next check runs.

## A first connection during a crash

A test client's first connection once hung, and the test was changed to retry. The client had not hung: its request had failed, in a task whose exception nobody read.
To confirm the cause, a mock node was killed 25 times, and 240 clients connected within 0 to 370 ms of each kill.

| Configuration | Requests reset, of 6,000 | HAProxy's termination state |
|---|---|---|
| `shutdown-sessions` | 6 | `DC`: killed because the server went down, while connecting to it |
| The script | 0 | |

`shutdown-sessions` also kills the requests that are connecting at the moment the server is marked down, which would otherwise be repeated at another node.
The script closes connections 400 ms later, which exceeds `timeout connect`. To keep the total time, a node is down after two failed checks instead of three. The test no longer retries.

## The node's own decision

An isolated node sent its clients away after 0.5 s. From inside, a partition looks the same as a stall of all other nodes, so no local rule can be right in both.
The load balancer sees the difference, and now sends its count of ready nodes with each check. `EvictionPolicy` waits two checks for that count, so a partitioned node's
clients wait 0.5 s longer than before, and 3 s longer without the count. These costs follow from the timers.

One run behind HAProxy had three nodes, 60 clients, 60 edits/s and a retry delay of 200 ms, at a load average of up to 85. The failed node's slowest confirmation
took 2,524 and 2,167 ms in two partitions, and 1,458 ms in a pause. It had no violation, and was invalid for a late generator. [The earlier runs](failover.md#the-other-machines-clients)
had 1,246 to 1,401 ms for a partition, but were not alternated with this one.

Letting the load balancer close an isolated node's connections would need no count, but costs each client its retry delay, which is 5 s by default.

## JWKS

A node without keys is not ready. Requiring every URL for ever would let one provider's long outage stop the users of all others, so a node with other keys
waits at most the hour after which the missing keys have expired everywhere. Storing the keys on disk would let the node serve at once, but not a new node; it was not built.
