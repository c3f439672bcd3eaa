# The fixes of 0.7, and the tests that they changed

Five independent model testers each read one group of fixes and its changed tests, and then tried the fixes on real processes. The machine was heavily loaded, and their write rates were low.
They found no lost write, early answer or decreasing checkpoint. They found one leak, after a restore, and these regressions. Each bug's entry has the details.

| Fix | What it broke | Outcome |
|---|---|---|
| The reserve of the send budget | Slow downloads kept an edit of 100 KB unconfirmed | Fixed |
| Requests wait during a snapshot | They filled HAProxy for all rule sets | Fixed |
| The admission queue | A connect could get no byte for 45 s | Fixed |
| Leader moves | A constant lag delayed the hand-over of a slow disk | Fixed |
| | A slow node keeps its leaders during an upgrade | Open |
| Post-images on a sharded source | Transactions of another database stopped confirmations | Fixed |
| The hold for a missing sentinel | `move-source`, or one node's restart, held every rule set | Undone |
| The hold after a restore | `confirm-restore` served revoked rows, and `rollback` took a rule set offline | Fixed |
| The reload timer | A restore that includes the sentinel was published after 30 s | Fixed |
| | A job that keeps dropping turns the wait off | Open |
| | A staged switch published a partial reload | Fixed |
| The check after the bump | New collections that keep being updated stop all checkpoints on DocumentDB | Open |
| The rule that new rules state a changed audience | It also applies after a mistyped audience was aborted | Open |

The fixes of these regressions have had no further tester.

## Tests that the testers rated less strict

| Test | Change | Reason |
|---|---|---|
| `SessionTest`, send budget | A confirmation passes at the budget, not at 1,024 times it | The exemption was the bug |
| `MetadataMajorityLossTest`, `HttpEndpointTest` | They wait 180 and 120 s for an eviction instead of 30 | The delay is now 15 s, and `EvictionPolicyTest` counts its ticks |
| `ConnectPacingTest` | Its tests of the 15 s and of a rate have no successor | That minimum rate fed the overload |
| `LeaderWatchdogTest`, `HandOverTest` | A slow node no longer hands over by itself, and slow disks get one hand-over instead of none | The coordinator moves leaders, and a long sync equals a stopped disk |
| `ReloadTest`, `ReloadIT`, `ShardedStreamIT` | A plain drop under inserts has 40 s instead of 7, the loads are faster, and the classifier's tests are deleted | The wait has bounds instead of a classifier |
| `StagedRulesTest`, which no tester has read | Five tests allow 40 s for a switch under inserts, instead of 10 or 20 | The same bounds |
| `SharedReadTest`, `ShardScenarioTest`, `UndetectableViolationTest` | One test each runs only on a source that reports changes | DocumentDB now needs more bumps: eight streams made 509 calls to the spool, against 163 for one. **That coverage is lost** |
| `RandomSimulationTest`, `RandomRoundTest`, `RoundDefectTest`, `RoundTest` | A planted defect may show as any violation of P2 instead of P3, and the number of rounds is a range | The checkpoint is now wrong before its answer |
| `FenceCommands` | It drains bumps for a second first | One seed passed the fence before the stream knew it. **This avoids a race instead of testing it** |
| `SequencerTest` | Unique IDs replace the order of writes across shards | Snapshots never kept that order |
| `ShardedStreamIT`, `InPlaceRulesIT`, `DeploymentIT` | They accept the removal of a table | That is now held |

`RollingUpgradeIT` had lost its run from 0.5 on MongoDB, which is restored. `DeploymentModelTest` runs to depth 5; its one run to depth 6 reported violations that its author took for errors of the model, and it was not repeated.

## The later changes

An independent model reviewer read the other changes of existing tests, and reran some with their earlier limits or without their new waits.

| Test | Verdict |
|---|---|
| `PromiseChecker`, marks | Looser than needed: P1 omitted every write of a marked document. **Tightened:** each version that had its own event must be logged. The runs with marks pass |
| `RandomRoundTest` | A defect got 1,000 seeds, but the run without one only 200. **Tightened:** both get 1,000. The last defect shows at seed 182 |
| `RandomScenario.withMarks` | Only new runs, but they accept any re-snapshot, and **that hides a needless scan**. With spools and seed 21, a new leader still assumes silent changes, and rescans a collection for a moved `_id`. Open |
| `FenceCommands` | Looser, and **the reason does not hold**. Without the drain, seed 1 of `answersRequestsAlthoughStreamIsFencedAgainDuringEachCheck` misses its 10 s at the fourth request. With it, 7 of 300 seeds do, and 3 did before this release. Those 7 are answered later. Open |
| `SharedScanTest` | Looser with moves, which have a real cost: 3 of 25 seeds read over 110%, and one 143%. The wait in `joinReadBelowLowWatermark` only sets up the shared read |
| `StagedRulesTest` | Looser: 40 s is the new bound of the wait. One expected failure passes only through that limit. One test exempts all unreported changes, which it hides from the stream on purpose |
| `RandomSimulationTest` | Three defects may show a further side effect, but the expected violation is still required. One defect, failing probes, is deleted. `ParallelSeeds` runs the same seeds |
| `PartialCheckpointTest`, `RenameDetectorTest`, `BucketResolverTest` | Five expected failures asserted one design. Their successors allow one failed connection or the read of one key, or test the lines that a client gets. Sound |
| `ScrubberIT`, `MongoDataIT`, `ShardedSourceIT` | They follow the repair of one key. `ScrubberIT` no longer covers the scan of a whole collection, which `ScrubberTest` does in a model |
| The benchmark's checker | As strict: `final_admission` renames violations, and fails the same workloads. Staged progress also excuses another scan at the same time |
| `lagging-readers.yaml`, `PartitionProxy`, `ReadGate` | Stricter: a node's sockets share the rate. Buffers under 1 KiB are charged, but no longer pause a socket |
| `RoundSchedulerTest` | The same assertions, at level 6. Level 7 has `FollowUpSchedulingTest` and the simulations |
| The waits in `RoundTest`, `CheckedCheckpointTest`, `StreamScenarioTest`, `TruncationDuringScanTest` | As strict: they make the intended interleaving happen |
| `BucketStoreModelTest`, `MergedPageReadTest`, `TouchedKeyLimitTest`, `SentinelServiceTest`, `UpgradeFromLevel5IT`, `ChangeCountChecker`, `RenameDetectorModelTest`, `SimulatedCoordinator`, both `Simulation` classes, `DashboardIT`, `ClientListTest`, `LargeRowTest`, `TokenVerifierTest`, `WebSocketCompressionTest`, `OptionChangesTest` | As strict or stricter. `checkRefusal` exempts only a swept span, which the earlier runs never have |
