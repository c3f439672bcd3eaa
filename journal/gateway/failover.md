# Failover as an SDK sees it

The published failure figures came from clients that left a silent stream after 1 s. No SDK has that timer: they wait 30 to 40 s, and the
Node SDK 1.1.1 never times out over HTTP. They also counted a client that was still reconnecting for its *next* node, so a part of the
"other machines" column was the failed machine's clients.

## Load balancer

| Question | Choice | Rejected |
|---|---|---|
| Telling a drain from a death | `error-status L7OKC`: a 503 stops new streams and keeps the open ones | A failed check for both, which closes a draining node's streams and costs the retry delay |
| Which port to check | The admin port, which has its own thread | The gateway's, whose event loops are busiest just after another node has failed |
| Where a checkpoint request goes | To the node of the client's stream, by a stick table | Round robin, which sends 1/N of everyone's requests to a silent node for a second. A short server timeout with retries, because each retry has a new nonce, and none would succeed while a stream lags by more than the timeout |

Only the chosen column was built. One edit with the Node SDK, from the fault to the confirmation, in `LoadBalancerIT`; one run each, at a load average of 40 to 60:

| Fault, ms | `retryDelayMs` 200: HTTP; WebSocket | 5,000: HTTP; WebSocket |
|---|---|---|
| SIGSTOP | 1,570; 1,388 | 6,720; 6,072 |
| SIGKILL | 300; 462 | 425; 5,681 |

The 425 ms is with `checkpointMode: requests`, in which an edit ends the retry delay early.

Sixty load balancers, as a planned run at the peak has, cost a node 8 to 15% of a core in TLS handshakes for their checks.

## Drain

The first drain closed a stream 2 s after its notice, refused streams at once, and failed the requests in progress at exit. `Drain` does none
of these. With a retry delay of an hour, the Node SDK passes a stop with no warning. Its slowest edit took 198 and 420 ms with an instant token
fetch, and 5.0 s with a fetch of 2.5 s, because the SDK fetches twice.

Rolling restart of five nodes on 14 cores, 6,000 clients, 225 edits/s, retry delay 5 s, alternately. The runs shared a saturated machine with two
other clusters, and were all `invalid` for a late generator. The host took less time away in each pair than in the one before.

| p99 / max, ms | Pair 1 | Pair 2 | Pair 3 | Checkpoint requests that failed |
|---|---|---|---|---|
| First drain, 10,000 notices/s | 2,441 / 5,145 | 2,114 / 4,251 | 1,737 / 2,816 | 3; 0; 5 |
| `Drain`, notices over up to 10 s, `slowstart` | 1,016 / 3,068 | 737 / 1,593 | 195 / 612 | 0; 0; 0 |

The second row also has every other change of the same twenty minutes. In its last run the slowest 1% spent 47% of their excess in `spool`, which includes a
change of leader, and 31% in `submit`, which includes a change of the sentinel writer.

Wrong guess: that the retry delay was the whole problem. `leastconn` sent all of a draining node's clients to the node that had restarted just before,
whose JVM had compiled nothing, hence `slowstart`.

## An edit that stayed unconfirmed during a drain

One run of `LoadBalancerIT` hung with the mode `requests` and the retry delay of an hour. The stream was alive, and every 10 s the SDK logged `Retry checkpoint request 9764864`
and withheld the checkpoint that followed. That ID is a multiple of 65,536, so it was the answer to the request of the reconnect, and the SDK had allocated no ID since: its upload loop had stopped at the reconnect.
The first suspects, the drain and the request ID 1, were wrong.

The SDK's core refuses `next_checkpoint_request_id` once it has closed the iteration, but the JavaScript side considers requests ready until its `stop` has returned.
An upload that ends in between throws, and the loop waits for the retry delay, which only `disconnect` ends. A mock server ended 100 streams of a client that edited continuously, one run each:

| Mode | The stream ends by | Uploads that failed with `No iteration is active` |
|---|---|---|
| `requests` | `token_expires_in: 1` | 15 |
| `requests` | `token_expires_in: 0` | 10 |
| `requests` | The end of the response | 12 |
| `requests` | A closed socket | 3 |
| `legacy` | `token_expires_in: 1` | 0 |

Every edit was confirmed after the delay. When the mock answered the request of every other connect only after the notice, 41 further uploads failed, because the SDK passes the abort of that request on to them.

A server has no other way to end a stream, and cannot see an upload, which goes to the backend. Sending the notice only while a checkpoint request is pending would protect only clients that have one, and was not built.
The test driver now skips the retry delay after this one error. `confirmsEditWhoseUploadEndsDuringReconnect` forces the race; without the skip, its log repeats the lines of the run that hung.

## The other machines' clients

| Change | Time that it removes, from the timers |
|---|---|
| A feed probes every 25 ms once its leader has been silent for 220 ms (`LeaderSearch`) | The feed left after 450 to 550 ms and then searched every 100 to 200 ms, while an election ends after about 400 ms |
| Head reads use the leader that the feed has found | 400 ms for the first clients that reconnect after a pause |
| A node that no other answers gives up after 0.5 s instead of 1 s | 500 ms for a partitioned node's clients |

Each row adds one change. Three nodes, one stream, 90 clients, 100 edits/s, behind HAProxy with a retry delay of 200 ms; the leader's node fails.
The variants ran in turn, three times, at a load average of 23 to 102. Each figure is a run's maximum in ms.

| Variant | Others, pause | Others, partition | Own, pause | Own, partition |
|---|---|---|---|---|
| Before | 1,373; 501; 503 | 515; 504; 536 | 2,405; 1,891; 2,032 | 1,855; 1,577; 1,712 |
| `LeaderSearch` | 579; 570; 474 | 407; 357; 611 | 1,942; 2,002; 1,788 | 1,709; 1,646; 1,740 |
| Shared leader | 751; 539; 476 | 1,009; 378; 385 | 1,839; 1,518; 1,522 | 1,994; 1,563; 1,831 |
| Isolation after 0.5 s | 611; 583; 720 | 465; 411; 429 | 1,719; 1,592; 1,572 | 1,401; 1,246; 1,301 |

`LeaderSearch` gains about 100 ms after a partition, which is within the noise of single runs, and nothing visible after a pause. The other two gain
about 400 ms each. With the only stream's leader failing, the others' p99 after these changes is 266 to 553 ms, and 979 once: mostly above the target of 300.

Not changed: the election's 350 ms, because the test machines' network stalls for up to 200 ms; and the 500 ms before a leader with a slow disk hands over.
Storage reads already avoid a node that fails its heartbeats, and hedge after 250 to 400 ms.

The largest remaining cost is the wave of reconnections. With five nodes, a source and 6,000 clients on nine saturated cores, the 1,200 or more clients of a
paused node needed 2.6 to 5.3 s in the quietest pair of runs, and the others' p99 was 245 to 582 ms after a pause and 1.1 to 1.4 s after a partition. With less CPU from
the host it reached 15 s, and more than twice as many streams were closed as in the other runs, probably because HAProxy took starved nodes for dead.
Those runs were meant to separate the three changes, and could not.

## A first connection during a crash

`movesClientsToNodeThatReturns` once timed out before it restarted the node: at least one of its 240 clients never got a response from a node. They had connected in the 0.3 s between the kill and
HAProxy's `DOWN`, and never retried. [load-balancer.md](load-balancer.md#a-first-connection-during-a-crash) has the cause and the fix.
