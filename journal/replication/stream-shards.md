# Stream shards: what a shard's leader does

## Problem

One rule set had one leader, which sequences about 30,000 writes/s and holds the whole index. Two rounds of local changes had not lifted that limit.
A stream therefore gets K logs. They must give clients one state of the source, without a further commit on the confirmation path.
[common-checkpoint-reads.md](../gateway/common-checkpoint-reads.md) covers the gateways and storage, and the architecture lists [S1 to S7](../../docs/architecture.md#invariants).

## How to divide a stream

These options were compared by reasoning and microbenchmarks. Only the last was built.

| Option | Why not |
|---|---|
| By the hash of the document key | Every bucket has K writers, but storage needs ascending IDs in a bucket. Every leader needs every subscription: a new leader took 2.1 to 3.5 s to open 8 million, and 0.13 to 0.16 s for a sixteenth |
| One log of references to rows that are stored elsewhere | One node still holds the index, and the rows need a second replication protocol |
| Deterministic replicas without a log | Scans and catalog checks depend on timing, so they would have to be logged anyway. It adds no capacity |
| By bucket | Chosen. Each shard is the existing log, sequencer, index and store. One bucket stays limited to one leader |

## Decisions

**Every shard applies every key (S1).** A document without rows in a shard equals a deletion there, down to the digest of the position. So a moved document loses its old rows
without a message between shards, and a shard can alternate between a spool, which sends only the key, and its own cursor. The size limits apply before the rows are divided.
Otherwise one shard would reject a document that another publishes.

**One shard counts a document.** Summed counts of a document with rows in several shards would look like lost data after a restore. The first idea was a bit of the row's hash, which needs
no format. But a change of rules that only moves the first row would then resend unchanged rows. The index record has a byte for each row instead, only if one is nonzero.

**Checkpoints only at candidates.** A checkpoint at every sentinel event would make each shard append an entry for every other stream's bump. A candidate has a request of the rule set or a barrier
of one of the stream's shards, so all shards decide alike from the event alone. A shard that has skipped the last candidate requests a barrier once it can publish. Without that, the other shards'
last writes waited for the next keepalive.

**Records are index changes.** The log entry's format is unchanged, and a stream with one shard writes nothing new. Keys descend, because the index reads only forwards. One bound marks all lower records as deleted,
which makes S4 and S5 atomic however many records there are. The leader purges 1,024 per entry behind that bound, and stores how far it has come, so that no range read passes old tombstones.

**S5 costs availability in one case.** If all nodes restart while one shard re-snapshots, the others delete their earlier records, and the stream accepts no client until that snapshot ends. Keeping the records
whenever all members' logs agree would not be safe, because all disks can be from one backup. [A later change](stream-shard-control.md#a-restart-while-one-shard-scans) keeps them if the log has also reached the scanning shard's checkpoint.

**Rules change when every shard is ready.** A shard defers a change during a background scan. If the others went ahead, no checkpoint would be common until that scan ended. Asking the other leaders
would take K × K calls per period for as long as the scan lasts, so each shard stores its readiness in the metadata once. That adds up to two supervision periods of 250 ms to a change.
A shard also waits, for at most 5 s, until a reader covers the new rules, or K shards would open K cursors on the source.

**Followers build key filters.** A leader looks up K - 1 foreign keys for each own one. A microbenchmark with 12 million keys gave 0.7 µs with the filter and 10 to 12 µs without, and 13.5 s to build it.
A follower reads nothing, so it counts K - 1 misses for each applied change. Streams with one shard are unchanged. The gain in a real failover has not been measured.

**A shard tells a scan worker when it leaves.** A worker delays a read until all shards have asked for it, and waits 5 s for an absent one. A shard that avoided the worker after a stale read
therefore stopped the others, again and again, and about 1% of the seeds of some scenarios exceeded the recovery limit of 45 s. The shard now withdraws from the previous worker.

| 250 seeds with renames, simulated time to recover | Median | p90 | Maximum | Documents read |
|---|---|---|---|---|
| Without the withdrawal | 10.6 s | 23.5 s | 53.3 s | 46,027 |
| With it | 6.2 s | 12.4 s | 32.3 s | 52,389 |

## Wrong guesses

- *Those slow seeds come from shards that read separately at a limited rate.* They all had different splits, but one had no rate limit. A trace showed the waits.
- *The first request of a bump proves that a shard has answered the bump.* A shard can answer a repeated request and discard a new one of the same bump. It now logs a marker only if it answers all.
- *Each shard can notice a drop without events on its own.* One of 600 seeds with clients showed a rename in one shard's buckets and not yet in another's, so a row that had moved between them was missing. With one log,
  such a change appears late but whole. The barrier that completes a snapshot's scans now has a marked nonce, and the other shards create no checkpoint at or after it until their own catalog check has passed.
  Marking every barrier of a snapshot would not work: two shards that wait for their checks would keep raising each other's requirement. The requirement is logged, because the leader can change before the check.

## Evidence

Each defect removes one part of an invariant. `ShardDefectTest` runs the scenario that it breaks.

| Defect | Invariant | Failing seeds of 10 | Violation |
|---|---|---|---|
| The minimum of the heads | S2 | 5 | P2 |
| Records without the nonce | S2 | 10 | P2 |
| Records without the revision | S2 | 10 | P2 |
| Shard 0 answers alone | S3 | 9 | P3 |
| The retained checkpoint is one shard's | S4 | 10 | P5 |
| A recovery keeps the earlier records | S5 | 10 | P4 |

Random faults alone found them in 1, 0, 30, 0, 14 and 1 of 30 seeds. The random test therefore keeps only the third and the fifth: its search for the last took 50 s.

| Counterexample | Test |
|---|---|
| 1. One shard stops at a checkpoint that another skipped | `CheckpointRecorderTest.skipsCandidateAtWhichOperationIdsHaveOverflowed`, `ShardScenarioTest.servesNoCheckpointThatAnotherShardHasSkipped` |
| 2. Equal counters in two histories | `servesNoCheckpointThatShardsReachedInDifferentHistories` |
| 3. Rules change at different events | `servesNoCheckpointThatMixesRevisions`, `keepsPublishingWhileOneShardDefersChangeOfRules` |
| 4. A truncation whose keys are in one shard | `answersNoRequestBeforeShardWithKeysHasNoticedTruncation` |
| 5. One shard scans while the others advance | `keepsLastCommonCheckpointWhileOneShardScansAndThenPurgesRecords`; in storage, `compactsOnlyThroughRetainedCheckpoint` |
| 6. One shard loses a suffix while another scans | `servesNoEarlierCheckpointAfterOneShardLosesSuffixWhileAnotherScans` |
| 7. Only the healthy shards lift their fences | In the sentinel module, `keepsTheBoundWhileOneShardHasNotLiftedItsFence` |
| 8. A document moves during a scan | `removesRowsOfDocumentsThatMoveToAnotherShardDuringScan`, `TouchedKeyLimitTest` |
| 9. A spool and an own cursor in turn | `resumesBetweenSentinelEventsWithSpoolsAndOwnCursorsInTurn`, `ShardSelectionTest` |
| 10. Rules add a collection | `opensNoSourceCursorForCollectionThatRulesAdd` |
| 11. A document has rows in several shards | `ShardSelectionTest.countsDocumentOncePerTableInAllShards`, `DataLossGuardTest`, `ShardedStreamIT.holdsAResnapshotOnlyIfMostDocumentsAreMissing` |
| 12. One entry ends a snapshot and starts another | `ShardFeedMergerTest.treatsEntryThatEndsSnapshotAndStartsAnotherAsGap` |
| 13. One shard has a write, and the others are idle | `propagatesWriteOfOneShardWhileOthersAreIdle`, `requestsBarrierAfterSkippingCandidate` |

## Write rates on one machine

Commit 0605622b with `full-writes.yaml --hot-data 0.25 --warmup 25 --duration 20` and higher write rates: three nodes of six cores beside the simulator, on 32 cores of a contended host. Each cell is one run, and none had a violation.
The benchmark rated only the first run with four shards valid; the others' source had a write p99 of 23 to 395 ms.

| Writes/s | K | Confirmation p50 / p99 | Own share p99 | Stage `round`, mean | Cores |
|---|---|---|---|---|---|
| 29,000 | 1 | 33 / 112 | 39 | 13 | 4.6 |
| | 4 | 40 / 71 | 29 | 19 | 6.3 |
| 50,000 | 1 | 38 / 79 | 36 | 14 | 7.0 |
| | 4 | 53 / 109 | 48 | 24 | 8.9 |
| 75,000 | 1 | 81 / 1,319 | 766 | 31 | 9.8 |
| | 4 | 80 / 311 | 202 | 33 | 11.7 |

- **Neither reaches 75,000 writes/s with an own share under 100 ms.** The simulator used 6 cores and was slow at that rate too. One shard followed 50,000, so four cannot show a factor of 3.2 on this machine.
- Four shards cost 1.7 to 1.9 cores more at each rate, and 7 to 15 ms at the median below 75,000. Most of that is the stage `round`, probably because each shard adds its own reference keys to the query.
- A first snapshot of about 5 GB took 53 s with four shards and 66 s with one. That is far from 700 MB/s, and it was not profiled.
