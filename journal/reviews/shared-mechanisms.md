# Mechanisms that were written several times

A review found several variants of four mechanisms, configuration keys that depended on field names, and failure-detection timeouts that were
unrelated constants. None of these changes was made for speed, and none was benchmarked.

## What is shared now

| Mechanism | Shared class | Still separate, and why |
|---|---|---|
| Growth of timeouts and delays | `Backoff`, with the previous values | The benchmark's client, which models the SDKs' jitter |
| Calls to a leader | `LeaderCache` and `RetryPolicy`; `Futures.collectResults` for asking all members | The search itself, because the metadata's also discovers voters and checks the cluster ID. The simulator's client, which must send a write at most once |
| HTTP servers | `HttpEndpoint`, for the admin port, the simulator and the benchmark | The gateway, which streams responses and upgrades to WebSocket |
| Rate-limited logs | `RateLimitedLogger` | A recovering Raft member's warning, whose first line is delayed too |

## One setting for failure detection

We considered passing a settings object to each detector. More than 30 classes have such a timeout, and several are protocol classes that
receive no settings, so this would have added a constructor parameter to each and to its tests. We chose a setting for the whole process, like the heap
size from which `MemoryBudget` derives its limits. The risk is a class that computes its constant before the setting is applied, so `FailureTimeouts`
stops the start in that case. The cost is that nodes in one JVM cannot have different values.

Only timeouts are scaled. If heartbeat intervals grew too, a node with the new value would look silent to the others during a rolling restart. For the
same reason the setting cannot be lower than its default.

`SlowNetworkIT` delays every response between nodes by 125 to 250 ms. With `1800ms` the cluster confirms edits and survives a paused leader. With the default
its nodes had not joined after 180 s; a search for the metadata leader lasts only 100 ms then.

## Ignored futures

Error Prone's `FutureReturnValueIgnored` reported about 175 places in production code. Most were socket writes, timers and final `whenComplete` callbacks. The
last two dropped any exception of their task. Logging the result of `whenComplete` would not have been enough: if the source has failed, that failure
replaces the callback's exception. So `Futures.onCompletion` uses `handle`. The check is still off for test code, which had about 70 findings.

## Positional codecs stay

Most control messages are already JSON. The positional ones must keep their bytes for rolling upgrades, and a JSON version would need the old codec beside it.
A generic record codec could produce the same bytes only for a few: the others mix fixed and variable-length integers, tagged alternatives, optional trailing fields and
flags that only an earlier release reads. Those few have 5 to 8 lines of codec each, so the generic one would save about as much as it adds. It would also make the
wire format depend on the order of a record's components, which is the kind of dependency that we removed from the configuration keys.
