# Review of the tests that release 0.5.0 changed

An independent model reviewer read each removed or altered line of the tests, checkers and simulators in `7764389..cdb6d234`,
except `lib/raft`'s hand-over test. No workload and no code of `tools/simulator/src/main` changed. No test has `@Disabled`.

## Weakened, and restored

| Test | What it no longer detected | Now |
|---|---|---|
| `ResnapshotIT` | Adoption of the damaged counter 2^40. An earlier case moves the IDs to the clock, about 2^42.7 counters, so the damage had become a decrease | `keepsCheckpointIdsBelowDamagedCounter` runs first, with the absolute bound |
| `ModelSyncClient` | A new client that never gets `write_checkpoint`. Only `AdmissionTest` and `RandomizedSyncTest` required one | The gateway's tests of answers require it, and so does `FaultClusterFixture.checkAnswer` |
| `SourceAdapterIT` | A false discontinuity, which every case accepted | Only the case of the rename accepts one |
| `MetadataBackupTest` | A restore that keeps a seal or damages non-ASCII rules. Its case had been deleted | `RuleSetRestoreTest` |
| `RSocketEndpointTest` | Fragments that are smaller than the limit | Each fragment but the last has `MAX_BODY_BYTES` |

The restored check of `write_checkpoint` failed in two cases of `UnroutedStreamTest`, in which the unrouted stream has no quorum. A client without buckets
sends its cutover request only once it is admitted. If the same bump admits it and answers its checkpoint request, its write checkpoint arrives one bump
after the answer, later than in 0.4.0. That delay remains, and both cases require the write checkpoint at exactly the next bump.

## Changed with the behavior

| Test | Change of behavior |
|---|---|
| `ReplicatorServiceIT` | A recovering stream reports a head without its source only while it is suspended. `RecoveryFenceTest` requires the refusal otherwise |
| `MigrationTest` | A moved user waits for the new stream, and is not served from the old one |
| `SessionTest` | A new client gets one more write, with its first write checkpoint. The counts are still exact |
| `TokenVerifierTest` | An unknown key waits for the next fetch, at most one every 2 s. The fetch counts are still exact |
| `DataLossGuardTest` | The guard holds until the publication, not until its second check |
| `RowCountEstimatorTest` | Each lookup has a count of its own |
| The bench's tablets | They accept a resume marker, but only beside its bucket, with MOVE operations and before the checkpoint completes |
| `RecoveryIT` | The restored case allows the one checksum failure that the docs describe. The earlier case allows none |

## As strict as before, or stricter

| Test | Reason |
|---|---|
| `ScaleFailureIT` | It adds the sentinel's offset, and still requires the exact ID of a bump that carries the request |
| `DatabaseIdentityIT` | Only preconditions changed: the source record must exist, and the repair must have written a counter |
| `IngestIT` | It still requires exactly two healthy readers, and the same two after each fault |
| `ReplicatorNode` | The two methods that pass the cut send nothing to the source |
| `SpoolFlowControlTest` | Its setup lets a bump in flight end. The assertions are unchanged |
| `SequencerTest` | It releases the requests through the highest counter, so an early answer would still appear |
| `SourceComparisonTest` | It has the same assertions, and now fails if the comparison uses the snapshot's scan |
| `PlacementPlannerTest` | The deleted case runs in `PlacementControllerTest`, on real logs |
| `RestartTest` | It repeats only its setup, until the joint configuration is appended |
| `InterleavingTest`, `TruncationTest`, `SecondaryCursorIT` | They gained cases and seeds, and the earlier cases keep their assertions |

## Expected failures

All eight tests with `@ExpectedToFail` were run, and none fails in its setup. Three accepted any exception, and now accept only `AssertionError`.
`publishesNoDocumentFromAfterItsCheckpoint` failed because a version was logged twice. It now fails because the stream logs the later version instead of the earlier one.

## Later changes

An independent model reviewer read each removed or altered line of the tests, fakes, checkers and models in `cdb6d234..58504e2a`. No code of `tools/simulator/src/main` changed.

| Test | Verdict |
|---|---|
| `SpoolCoverageTest` | Eased: 5 s more before the crash avoided [a bug](../bugs/replication/bug-spools-purge-unreported-position.md). Two cases have the earlier timing, and pass since its fix |
| `MetadataMajorityLossTest` | The case without another gateway had been replaced. It is restored, and passes |
| `IngestIT` | The wait for a bump is as strict, but left [a race](../bugs/testing/bug-test-truncates-before-first-fetch.md) in the test. It now also waits for the reader's first segment |
| `ReplicatedLogTest` | It now checks the exact applied sequence, also across a forced election. It accepts up to nine elections, so it no longer detects one that the pipeline causes. Restored in `PipelineTermTest`, which has the earlier assertions. It accepts no election with a failure timeout of 5 s. With the default timeout, which load can exceed, one of ten new groups must commit the whole pipeline in one term |
| `StreamLogFaultTest` | As strict. It uses another cluster only after the checker has reported another violation |
| `BucketPositions`, `LineParser` | Changed with the behavior. They accept only the two names of origin markers, with MOVE operations and a valid checksum, and refuse an obsolete one |
| `ModelSyncClient` | Changed with the behavior. A client with rows may lack a write checkpoint only if it connected with an `unconfirmed` marker |
| `HttpEndpointTest`, `RSocketEndpointTest`, `IsolationTest`, `ResumeMarkerTest`, `MigrationTest` | As strict. They allow for the markers' lines or the cutover request, and their counts are still exact |
| `InPlaceRulesIT` | As strict. Only the SDK's local bucket number may differ between the two clients |
| `PromiseChecker` | As strict for every earlier kind of event. It skips only possible deletes, which are new |
| `InterleavingTest` | As strict. The earlier setup fails for seeds 164, 190 and 282 of 300, only by a correct `COLLECTION_REPLACED`, and the checker reports nothing |
| `RenameDetectorTest` | Changed with the behavior: possible deletes, no limit on comparisons, and an update of a copy is reported. `UnreportedChangeTest` checks the answer after a possible delete |
| `UnreportedChangeTest` | Changed with the behavior: an answer waits for the scan of a bulk load |
| `LogTruncationTest` | The former expected failure requires a restart instead of a running server, but also no fatal error and the exact applied entries |
| `BucketStoreTest` | The former expected failure now assumes the gateway's order of lines. `ResumeMarkerTest` checks that order, and two of its cases fail without the fix |
| `PlanDifferenceTest` | Changed with the behavior. The queries with different columns have a case of their own, which requires a scan |
| `FeedTest` | The members supply a `VoterHistory`, which the fix needs. The assertions are unchanged |
| `InPlaceCommandTest`, `RejectedDocumentDigestTest` | Stricter. The earlier properties are still asserted |
| `FullFollowerTest`, `ProvisionalSpoolTest`, `UserLossesTest` and the other fakes | As strict. The earlier cases keep their assertions |

## The last changes

An independent model reviewer read each removed or altered line of the tests, fakes, models and test configuration in `58504e2a..3d1788d1`,
and the earlier changes of the classes in the last two rows. No checker and no code of `tools/simulator/src/main` changed.

| Test | Verdict |
|---|---|
| `IngestScenarioTest` | The test was wrong: a poll can list a drop before its event arrives. The earlier case fails for 2 of 300 seeds at `881d1727` and 5 at `b853ce58`, each by the reason `COLLECTION_REPLACED` of its single re-snapshot. But the frozen reads of its replacement excluded that race. Restored: one case has the earlier setup and accepts either reason, and one forces the poll to be first. All three require exactly one re-snapshot, and pass for 300 seeds |
| The gateway's `ModelCluster` | As strict. A bump raises the ceiling, because the real counter never exceeds it either. At `b853ce58`, the tests of `gateway.sync` also pass without that change, and with an epoch from the start |
| `UnroutedStreamTest` | As strict. The case that misses both routing changes first records an epoch, which a real cluster has before its first bump. Its [fix was reverted](../bugs/gateway/bug-bypassed-stream-confirms-early.md), so it is an expected failure again, by its early write checkpoint |
| `RenameDetectorTest` | Changed with the behavior. The inverted case had required the exemption that [lost a delete](../bugs/source/bug-further-uses-of-temporary-names.md), and still requires the exact events. `UnreportedChangeTest` requires that a possible delete of an unknown key causes no scan. The [needless rescan](../bugs/source/bug-cascading-deletes-rescan.md) for a known key is an expected failure |
| `PipelineTermTest` | It has the earlier assertions, but is weaker in one respect: it misses a pipeline that only sometimes exceeds the default failure timeout, and never 5 s. The machine's load has the same effect, so a stricter bound would be flaky |
| `CollectionScanIT` | Changed with the behavior. The chunk of a missing collection has `ABSENT_IDENTITY`, and is still compared exactly |
| `service/cluster/pom.xml`, `ElectionTest`, `RatisInternalsTest` | Fewer tests run at once. Their timeouts and assertions are unchanged |
| `FeedTest`, `StreamConditionsTest`, `StreamStateMachineTest`, `ClusterIdentityIT`, `FullDiskMigrationIT` | As strict. They have new arguments, fields or extracted methods, and the same faults and assertions |
| `StoreMaintenanceTest`, `ChunkScanTest` | As strict. Each shares its setup with a new case, and the fake index now respects `maxCount` |
| `FakeSentinelStore`, the gateway's `ModelStream`, `SimulatedClient` | As strict. The store refuses a connection that the caller does not accept, as the real one does. The stream fills new fields. The client tolerates a further error only if a test names its code |

The same reviewer found that 66be8e5 had dropped two assertions of `RuleSetRestoreTest`. They are restored. Only a tester's script, and no test, shows that `metadata restore` calls the check for outdated rules.
