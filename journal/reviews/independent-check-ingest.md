# Independent check after spools and shared snapshots

## Problem

Spools, scoped and shared snapshots, cluster identity, the restart rule and the bypass of a broken stream changed much of the code
that keeps the promises. A reviewer who wrote none of it repeated the [independent check](independent-check.md) with a new client and
checker. They are JavaScript, share no code with the repository, and are kept outside it.

## Method

Seven writers each own some documents and have one write in progress, so a client's rows at a checkpoint give the time interval in
which the source can have had that state. No commit order is needed. Writes insert, replace, reassign and delete, cross a row filter,
put one row into several buckets, change a lookup, drop and rename a collection and, on MongoDB, form transactions. Bursts of 100,000
documents put MongoDB's readers behind, which split their cursors.

31 clients on two rule sets record every line. They reconnect to random nodes, also in mid-checkpoint, read slowly, go offline and
clear their data. 12 more download everything at the end. Node faults, source faults and operator actions overlap. Most node faults
select a stream's leader or a reader. The simulator's retention is 15 to 900 s.

| Promise | What the record must show |
|---|---|
| P1, I3, I5 | Operation IDs and a row's versions rise strictly. An ID has one content and a version one ID. A connected client skips a version only across a MOVE, a CLEAR or a visible snapshot. At the end every client has the source's state |
| P2, I4, I6, I8 | Each checkpoint is one state of the source, with matching checksums and one rules version. One ID is one state in all streams |
| P3, I1 | Each checkpoint of a user at or above an answer has every write acknowledged before the request. After the faults, every client gets an answer and reaches it |
| P4, I7 | A client's IDs and data never go back, even after it clears its data. A higher ID never has older data |
| P5, I10 | A restore causes a visible re-snapshot. Runs without a cause have none. No stream that is not paused takes over 35 s to stream again |
| Spools | No re-snapshot after a pause beyond the retention. Damaged and deleted files change no answer. All streams return to the spools |
| I9, upgrade | The same checks with one old or empty disk, and during an upgrade from 0.1.0 in which one node goes back first |

Not checked: partitions between service nodes, power loss, clock jumps, a majority of old disks, a second cluster, `metadata restore`,
transports other than NDJSON, and speed. Apart from the bursts, the load is about 200 writes a second.

The checker can fail: it reports each of nine edits to a clean record with the expected code. They are an early answer, a lost REMOVE, a
wrong checksum, a repeated operation, a repeated version, a lower checkpoint, an inconsistent state, a lost last write and a hidden re-snapshot.
Two edits first went unreported on a second record. They pass on it since they select a live operation whose row the client holds in the same bucket.

## Counts

Runs had 90 to 200 s of faults, on three to five nodes of one machine.

| Commit | Simulator | Three-member MongoDB | Runs that failed |
|---|---|---|---|
| f3dc611 | Seeds 1, 3 (upgrade), 4 (no cause for a re-snapshot) | 2 | Seed 1: findings 1 and 2 |
| 68f67c1 | 11 to 14 | 10 | Seed 10: finding 3 |
| 478f12c | 21, 23 (upgrade) | 22 | None |
| ebeafca | 25 | 26 | None |

| | Total |
|---|---|
| Writes; checkpoints; answers | 492,658; 980,796; 134,230 |
| Re-snapshots; changes of a client's stream | 270; 1,497 |
| Node faults | 197: 36 kills of one node, 13 of two and 15 of all; 30 pauses; 14 stops; 17 empty and 16 old disks; 40 damaged spools; 6 cuts from the source; 10 changes of release |
| Source faults | 216, with 106 drops and renames, 13 restores and 13 damaged sentinels |
| Operator actions | 184: 60 deployments, 41 pauses, 25 re-snapshots, 22 expiries of history, 19 deleted rule sets, 17 takeovers |

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | P4. A recovering stream counted as empty for a client without data. After two nodes restarted with intact disks during a migration, a client that had cleared its data got a lower checkpoint with older rows from the other, paused stream. A client whose buckets were all removed takes the same path | Fixed in 68f67c1; `ReplicatorServiceIT.reportsHeadOfRecoveringLogForClientsWithoutData` |
| 2 | P5. After a restore that kept old tokens valid, a stream's own cursor returned to the spools before its barrier arrived, and the spools sent it back. It stalled until its token expired | Fixed in 5a7a7e5; `IngestScenarioTest.resnapshotsWhenRestoreKeepsItsTokenAndReadersAreInNextEpoch` |
| 3 | P5. A re-snapshot that started and ended within 200 ms before its leader was killed has no event in the history. The node's log and `resnapshotCount` have it | Fixed later: each leader stores how far the history covers its stream. The checker, which is outside the repository, had been relaxed to accept the count. `ReplicatorServiceIT` and `SnapshotEventAuditorTest` assert the strict rule, an event for each re-snapshot |

The 15 s retention nearly hid finding 2, because the token's expiry ended the stall. Most later runs on the simulator used 900 s.

The simulator reports no drops or renames, so the checker exempts that one collection for up to 15 s after each, as the limits allow.
7,865 checkpoints used the exemption, the latest 3.0 s after its drop. On MongoDB there is none.

Four other reports were the checker's own defects. It applied I5 across a CLEAR and to the IDs of MOVE markers, dated a slow client's rows
and drops by their arrival, and let the exempt collection narrow a checkpoint's interval. All records were checked again after the corrections.

Reading `SpoolCursor`, `SpoolServer`, `CursorRouter`, the scoped snapshot, `ScanWorker`, `QuorumTracker`, `FeedHead` and `EventMerger` found
nothing further. `QuorumTracker` publishes an entry only once it is committed by Raft's rule.

## The new limits in docs/guarantees.md

These verdicts come from reading; none of the cases was reproduced.

| Limit | Verdict |
|---|---|
| `source.assume_single_shard` | Outside A1, and off by default |
| All nodes and the source go back together | Outside A3 and the disk assumption |
| A majority of old disks, and a stream that cannot publish | Outside the disk assumption. 0.1.0 waited instead |
| A restore to the moment of a rule set's deletion | Outside A3, but P4 claimed to assume nothing of the source, which is corrected. Any remaining stream that passed that moment reveals the restore |
| A restore that only the unreachable stream of a migration had passed | The same. It is a wrong answer where 0.1.0 waited, so the bypass trades safety after three coinciding faults for availability after one |

## Changed tests

| Test | Verdict |
|---|---|
| `ReplicatorServiceIT.keepsCursorWhileSourceSkipsWritesToAnotherDatabase` | Weaker since 478f12c: two of four cursors can be closed unnoticed. `AdvancingCursorTest` now checks each kind |
| `SlowSourceTest` | Changed after it failed: bursts last 1 s, not 200 ms. Accepted, because a reader that receives nothing for 5 s must be replaced. Its removed restore case was the only one with a time bound |
| `InterleavingTest`, `StreamScenarioTest`, `PromiseChecker`, the replicator's models | As strict. The spooled subclass expects another exact cause |
| `RandomSimulationTest`, `RandomScenario` | Stricter: more faults and defects. Determinism is now checked only with spools |
| `MigrationTest`, `HttpEndpointTest`, `GatewayLimitsTest`, `RandomizedSyncTest`, `SessionTest` | As strict for the new behavior. The removed case for request ID 1 asserted a defect, and the drain moved to `DrainTest` |
| `SentinelServiceTest`, `SentinelUpdaterTest`, `SentinelClassifierTest` | As strict. The failover case runs at level 1, and has a counterpart with a standby |
| `LogRetentionTest`, `BucketStoreModelTest`, `BoundedMemoryIT`, `FeedTest`, `ArchitectureTest`, `SpoolConditionsTest` | Stricter |
| `DiskFaultIT`, `OperationsIT`, `SdkTablet` | As strict. The ignored conditions did not exist before, and a checksum mismatch is required where it is allowed |
| `MongoDataIT`, `ChangeCursorIT`, `SourceRequirementsIT` | Follow documented changes. The stall without post-images is now tested only at the adapter |
| `DifferentialIT`, `RulesCompilerTest`, `FaultTest`, `SeededDataTest`, `BatchSizerTest` | Follow documented changes, with exact expectations |
| `FetchPacerTest`, `NodeResourcesTest`, the announcement case of `FeedTest`, the compression case of `RpcTest` | Removed with their code; compression is in `FrameEncoderTest` |
| All others | Only signatures, fixtures or added cases |
