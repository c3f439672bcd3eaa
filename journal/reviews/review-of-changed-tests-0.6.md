# Review of the tests that changed in 0.6

A model reviewer that wrote none of the changes read the changed lines of the tests, checkers, models, simulator and workloads from 06f8aff to f6ed6e14.
For simulations, integration tests and checkers that are new in 0.6, it read the later edits. It completed no integration test. A verdict is from reading unless its row names a run.

No test class was deleted, and no test has `@Disabled`. No workload of 0.5 changed beyond a comment.

## Weaker without a reason, and restored

| Checker | Change | Restoration |
|---|---|---|
| The benchmark's `BucketPositions`, the gateway's `ModelSyncClient` | They accepted a bucket named `#~rules-ID` in every rule set, although only partial checkpoints have one | `LineParser` and `SimulatedClient` reject it otherwise. A gateway that always sends the marker fails `SessionTest`, and the benchmark has a test with a planted marker |

## Weaker without a stated reason, and not restored

| Test | Change | Attempt |
|---|---|---|
| `StagedRulesIT` (new) | 317bc7fc runs its node failures with 2 shards instead of 1 and 4, and with 4,000 documents instead of 6,000. One shard, the default, now needs `-Dstaging.shardCount=1`. The seeded simulation still covers it | The earlier class did not finish within 280 s at a load average of 269 on 32 cores, which shows neither a pass nor a failure |

## Weaker with a sound reason

| Test | What is weaker | Reason and evidence |
|---|---|---|
| `RandomScenario`, staged rules | 83abf86f replaced one limit of 45 s by 45 s for the answers and 45 s for the rest. Its message does not say so | A staged scan is background work that follows the recovery, and other runs keep one limit. With one limit the default seeds pass, and 2 of 2,360 take 47.7 and 60.3 s. Those answer after 34.6 and 33.0 s |
| `RandomScenario`, reloads | Three of four runs disable the wait for a reload, which is on by default | A waiting stream exposes no other fault. With the wait in all runs, the default seeds of random faults and of changes without events pass |
| `RandomSimulationTest` | Five defects have a named side effect that may precede their violation, instead of one. Eleven new defects are not searched by seed | The expected violation must still occur, and any other failure fails the test. Each excluded defect has a scenario test |
| `BenchFaultIT` | Its 60 full downloads may occur in the drain. That was restored in 0f423d94 and relaxed again in 48b81d7e | The old assertion [measured speed](../testing/tests-on-two-cores.md). Workload and minimum are unchanged. On a slow machine, the crash can now precede every cutover unnoticed |
| `UpgradeScenarios`, `RollingUpgradeIT`, `JsonCompatibilityIT` | Releases 0.1 to 0.4 no longer run beside this one, so their mixed, rollback and empty-database cases are gone | The changelog has the upgrade step. Each release keeps its upgrade after a crash, a node on a copy, and gains a refusal. 0.5 has all former cases, and its rolling upgrade also runs on MongoDB |
| `SharedScanTest`, `SpoolFlowControlTest`, `FeedTest`, `DataLossGuardTest`, `RecoveryFenceTest` and other unit tests | The cases of feature levels 1 to 4 are gone | So is their code. Stored formats keep their samples |
| `UnreportedChangeTest` | One case no longer requires that earlier requests are answered with a later one. Another uses rules without a wildcard | The fix of an early answer repeats such requests, so they are later. The old assertion fails in 4 of 10 seeds. All requests must still be answered, and the sentinel's README states the cost |
| `ScopedSnapshotTest` | Polls fail until the rename's event has arrived | The case asserts the reported cause, and a poll may rightly come first. The old case passes with its own seed |
| `InPlaceRulesIT`, `PlanDifferenceTest`, `InPlaceCommandTest` | The small table has buckets of its own, and a narrowed bucket is sent again | Keeping a bucket's name leaked removed rows. The changelog states the cost, and a new case covers shared buckets |
| `DatabaseIdentityIT` | A new client gets 503 instead of rows after a restart without the sentinel | The disks could have revoked rules. It asserts the code at each node, and the rows of the existing client |
| `TokenVerifierTest` | A key's `issuer` member no longer restricts it. The JWKS timeout may take 45 s instead of 20 | The changelog states the former. The timeout now uses the real clock |
| `DashboardIT` | It no longer checks that a resumed node reports no `NO_QUORUM`, which 0.6 had added | `StatusCollectorTest` checks the repeated read deterministically. No test checks it on a cluster |
| `ReplicatedLogTest` | It ignores an exception of another thread after the injected failure | It still requires the fatal error |
| `ShardedSourceIT` (new) | Some assertions are retried, and one accepts any transient error | They concern which error a busy machine reports first, and not data |
| `workloads/failover.yaml` (new) | The largest image fell from 15 to 11 MB before its first commit, after a run with 11 violations | In Base64, 15 MB exceeds the documented 15.25 MiB of a row, so the workload was invalid. 11 MB is 92% of that limit |
| `ClientMatcher` | It tolerates a clock error of 50 ms instead of 2 | It matches traces, and checks no promise. It takes the nearest trace, and a confirmation without one now counts whole |
| `TraceStage` | The own share excludes the new stage `round`, but included the catalog check that rounds replace | A round waits for the source. **So part of a gain in own share over 0.5 is this definition.** Compare releases by the whole confirmation |

## As strict, or stricter

| Test | Why |
|---|---|
| `ModelSentinelWriter` | It runs the production updater instead of a copy. `ModelSentinelStore` keeps outages, lost acknowledgements and repeated bumps, and adds stale reads, deposed primaries and repeated repairs |
| `PromiseChecker` | A change without events exempted a whole collection for good. It now exempts named versions for at most 20 s, and never in an answer. Staged buckets are exempt only while no published rule names them |
| `ModelLeader`, the three `ModelStream`s, `ModelMetadata`, `ModelSource`, `ModelSpool`, `ModelCluster` | They add shards, rounds and restores, and keep every fault. `ChangeCountChecker` finds a repeated write, which no longer has an operation |
| `RandomRoundTest`, `RoundTest` | More faults and filters. The round's result is read from its report |
| `SharedScanTest`, crashes | It chooses the crashed worker, and covers both |
| `SpoolCoverageTest` | The old assertions fail, and were wrong: at that moment both peers held the needed counters. It now waits until they do not |
| `ReadThrottleTest` | The upper bounds of reads are lower, and new cases require that a fast source reaches the full size |
| `PipelineTermTest` | It lost no line, and has three more checks |
| `TransactionAssemblerTest` | The old comparison runs on events without their marks, so a rescan excuses nothing |
| `ConnectPacingTest` (new) | Its bounds follow the adaptive budget. A test of the longest wait replaces that of a long queue |
| The gateway's `Simulation` | 20 cores give each actor the 500 connects a tick that it had in 0.5. With 2 cores, all fault tests pass, and two tests fail that count the connects and reads of one batch |
| `TabletChecker`, `SliceMatcher`, `LineParser` | A partial checkpoint is a violation unless the run enables it. If it does, its buckets must match one state of the source, and no later checkpoint may precede it |
| `TraceMonitor`, `TraceCollector` | Another HTTP client, which no longer hides an invalid reply. The matching moved to `ClientMatcher` |
| The simulator | It adds `$unionWith` and a fault. That a union reads one snapshot is an assumption about the engine |
| `OldDisksIT`, `StreamLagIT`, `InstallationIT`, `DrainTest`, `RatisHostTest` | They wait for progress instead of sleeping |
| `bin/test`, `bin/test-job` | Every linter remains, and the three test jobs cover all modules. With stubs, each of the six jobs fails the command by exit code 1, 255 or a signal, serially and in parallel. Single classes ran under `prebuilt`, with and without `skipModuleTests`. The whole command was not run |

## Expected failures that became tests of limits

Of 47 expected failures, 17 remain and none is new. Those that are not in this table now pass, or were replaced by tests of their fix.
A limit is *proven* if two executions give the service the same observations and require different actions.

| Test | Proven | Documented in |
|---|---|---|
| `UndetectableViolationTest`: an omitted event, a later image | Yes | Guarantees A4, A2 |
| `UndetectableViolationTest`: renames within a read; `RenameDetectorTest.cannotReport*` | Only that the executions look the same. A rescan is right in both, and was [rejected for its cost](../bugs/source/bug-undetected-reversed-renames.md). For two cases, that entry names a remedy that was not built | A7 and Limits |
| `RenameDetectorTest`: two needless rescans | Yes, for the cursor alone | Known issues |
| `SentinelServiceTest`, `ChangedRouterRouteTest`: an exact copy | Yes | A6 and Limits |
| `SourceOwnershipTest`: clocks that are behind | Yes | P4 and Limits |
| `AdmissionTest`: no bucket; a deleted stream | Yes | Limits; Known issues |
| `RestartTest`, `TruncatedMetadataLogTest` | Yes, for the disk alone. `OutdatedMetadataIT` tests the fix through the sentinel | Limits |
| `MetadataMajorityLossTest`, `StaleMetadataTest`, `IngestLivenessTest` | Yes, by argument. They cost only availability | Known issues |
| `ReloadTest`: a load of unselected documents | **No.** Waiting is safe, and was rejected because it delays a planned move of the source | Known issues |
| `DocumentEvaluatorTest`: 100,000 buckets | **No.** A larger log entry would lift it | Sync rules; Known issues |

## Found on the way

Seed 600 of `keepsPromisesWhileRulesAreStagedAndCollectionsChangeWithoutEvents`, which is not a default seed, failed `ChangeCountChecker` with a count of -1.
The position counted the drop of a staged collection, and the count of changes did not. Since fa87ec03 both the stream and the checker count it, so the comparison stays exact.

## The edits from f6ed6e14 to fec2aff6

Another model reviewer, which wrote none of them, read every changed line of these tests. No workload, checker or simulator changed.

| Test | Verdict | Why |
|---|---|---|
| `SeveralDatabasesIT` | **Weaker, and restored** | It no longer requires a refusal for a user who may read only the other database. That is right on a sharded source, whose role now covers the deployment's change stream. But it was the only test of the denial of that change stream. `SourceRequirementsIT` now tests it on a replica set, with the remedy and the grant that ends it. That test ran |
| `PartialCheckpointTest` | As strict in its purpose | It required more than 64 interruptions, the former limit. The limit is now 20 s, and the remaining buckets get half of the link, so the run has 33. It now requires a download of over 60 s with an urgent row from the last 5 s. In a run that counted every interruption against the limit, it failed: step 81 instead of over 309. A new case covers reconnects |
| `InPlaceRulesIT` | As strict | Large changes are now staged, and it asserts that plan, its collections and its new buckets. `ShardCountMigrationIT` asserts the sentence about downloads that it lost. A new case stages a change with a real client |
| `ShardedSourceIT` | Stricter | It requires three more privileges. Its cursor on a secondary is looked up in the database `admin` under an ID of its own, with the same expected members. It has three new tests |
| `ReleaseRecords` | As strict | A sample leaves a field null only if it is nullable and its type encloses it. That recursion had no end |
| `RoundTest` | As strict | It waits for the same listing, which is now the third read. Its assertions are unchanged |
| `StagedRulesIT` | As strict | It no longer sets the property that enabled staging, so it tests the default |
| `EarlierReleaseTest`, `LaggingStreamsTest` | Stricter | The former cases keep their assertions, and there are three new ones |
| `MongoServer` | As strict | It can also start a configuration server and a router |
| Thirteen other classes | Unchanged | Only the path of a journal entry changed, in the reason of an expected failure or in a comment |

A model that did not write them reviewed three later changes:

| Test | Verdict | Why |
|---|---|---|
| `PipelineTermTest` | As strict | Its assertions and attempts are unchanged. It now runs while no other test does, because saturated cores cause the elections that it counts |
| `BenchPlanIT` | As strict | It writes the plan in its own process, and still runs it with the launcher |
| `MigrationPlannerTest` | As strict | Two cases expect the exact version 3 instead of 2, because a rebuild no longer takes the number of the rules that it discards |
