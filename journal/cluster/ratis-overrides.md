# Which overrides of Ratis stay

## Problem

`lib/raft` replaces or works around a dozen parts of Ratis. Most were written when a stream that was down for long lost its position in the source.
The spools now keep that position, so the expectation was that several overrides had become unnecessary.

That expectation was wrong. The spools make a long outage recoverable, but no confirmation is sent during it. Each override shortens that wait,
shortens a commit, or protects committed entries, and the spools do none of these. **No override was removed.**

## Reasons

Rows marked * were measured for this decision, with the method below. The other figures come from the linked entries.

| Override | What it is for today | Without it |
|---|---|---|
| `PipelinedAppender` and `RatisTransport` | Every confirmation waits for one commit. They use the cluster's port and TLS, and let a follower with an old disk catch up | [With gRPC](raft-transport.md), 2.81 ms of CPU for an entry against 1.95 to 2.15, 217 MB of heap against 35 to 71, and a second port |
| `QuorumTracker` | The leader publishes an entry once any majority has synced it | [With one slow disk](../measurements/confirmation-path.md), the `raft` stage has a p90 of 42 to 49 ms against 4 to 10 |
| `ElectionTimer`* | Replaces a silent leader after a fixed time | A median of 696 ms against 372, and a maximum of 1,052 against 476 |
| Its campaign when the leader's connections close* | Replaces a leader whose process has exited | A median of 363 ms against 67 |
| `RatisTransport.cancelCalls`* | After a split vote, a candidate stops waiting for the silent voter | With forced split votes, a median of 888 ms against 725, and a maximum of 1,328 against 916. No difference otherwise |
| `LeaderWatchdog`: stepping down* | Replaces a leader that can send but not receive | No new leader within 5 s in any of ten trials, against a median of 925 ms |
| `LeaderWatchdog`: handing over | Replaces a leader whose disk is slow, or which no gateway can call | Ratis never replaces it. [With it](raft-transport.md), a slow disk costs 743 to 879 ms once. The second case has a test but no measurement |
| `RestartRule`, `LogInspector` and the lowest entry for which a member votes | I9: an old, empty or torn disk must not lose committed entries | [The model loses entries](restart-rule.md), and Ratis refuses to open a torn log |
| Resuming from a bare majority | After a full outage, two members resume while the third is still down | The stream would confirm nothing until the third member returns |
| `TermGaps` and `RecoveryEvidence` | P5: after such a recovery, clients get the last checkpoint while the stream cannot publish a new one | [No client can connect](restart-rule.md#serving-without-a-new-checkpoint) during a re-snapshot or an outage of the source |
| `RemovalGate`, and the activation of a joining voter | A group can elect a leader during a change of members | It can stay without a leader forever. This is from reading Ratis, not from a measurement |
| `ClosedSegmentReader` | Storage nodes that lag read old entries | [Six readers](../storage/storage-lag.md) take 1,209 ms against 290, and their lag sustains itself |
| Holding files open during a purge | Ratis deletes segments on the thread that appends | [Stalls](log-latency.md) of 174 to 316 ms against 62 to 64 |
| `CacheEviction`, which reads the private field | Closing a log must not deadlock | [The deadlock](../reviews/library-review.md) that `LogCloseTest` reproduces. Ratis 3.3.1 is still the latest release |
| The server's monitor in `LeaderOperations` | Keeps the records of one entry consecutive and in one term, which `QuorumTracker` relies on too | An entry could not be split, so each log would need a direct buffer of 32 MiB |
| `DisabledRatisMetrics` | Nothing exports Ratis's metrics | [114 MB of heap](raft-transport.md) against 35 to 71 for twelve groups, and no difference in CPU |

## Method

A temporary build disabled one override at a time. Three members ran in one JVM with 100 entries/s, on a machine with a load average of about 35.
The time is from the fault to the first commit of another leader. Each variant had one run of ten trials for each fault, and all variants ran at the same time.

| Median (maximum), ms | Leader stops | Leader is isolated | Leader cannot receive |
|---|---|---|---|
| All overrides | 67 (109) | 372 (476) | 925 (1,004) |
| No campaign on closed connections | 363 (417) | 357 (398) | 948 (984) |
| No `ElectionTimer` | 709 (948) | 696 (1,052) | 1,303 (1,753) |
| No stepping down | 58 (97) | 369 (387) | Over 5,000 |
| No `cancelCalls` | 54 (100) | 363 (408) | 928 (970) |

`cancelCalls` looked removable after this table, because `ElectionTimer` prevents nearly all split votes. Its row above comes from 30 further trials for each variant, in
which both followers campaigned in the same tick.

## An append that never completed

`RandomFaultTest` failed once on a loaded machine, because one append neither succeeded nor failed. Ratis's state machine updater had logged `available = -4 < 0` while its leader was stepping down.
`PendingRequests` had removed the request from its map, and then failed to release its permit, because the step-down had just closed that semaphore. Nothing then completes the request.

**A wrong guess.** The first fix failed the pending requests when the server had stopped, because we took the exception to have ended the updater. `LostRequestTest` closes the semaphore during an apply, and
showed that Ratis only logs the exception. The server keeps running, so that append was still pending after 60 s.

`LeaderOperations` now fails its pending requests whenever Ratis stops a leader. The lost entry has committed, which `NOT_LEADER` allows: a stream's leader stops and its successor reads the log, and the metadata recognizes a repeated command by its ID.
