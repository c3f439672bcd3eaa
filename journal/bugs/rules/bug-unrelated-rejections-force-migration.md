# Rejections in an unrelated collection turned a staged change into a migration

- **Found by** an independent model tester.
- **Symptom.** Staged rules rejected 3,000 documents of an added collection. The corrected file was planned as a migration, so every client downloaded everything again.
- **Cause.** The planner compared the stream's total of rejections with the 1,000 keys that a switch may read again. The switch reads only those of collections that both versions read with different prefixes.
- **Fix.** Above that total, the planner asks the leaders for the rejections in those collections (`replicator.countRejections`, feature level 7).
- **Tests.** `StagedRulesIT.migratesOnlyForRejectionsInACollectionThatTheSwitchReadsAgain`.
- **Cost.** One call for each shard, which reads at most 1,001 keys of each such collection.
- **Limits.** Status still counts the rejections of a collection that only the staged rules read. A separate count would have to be stored, or be recomputed from the index at the switch.
