# Two clients with the same buckets could show different rows

- **Found by** a review by a model, among the documented limits.
- **Symptom.** With stream shards, two documents that give one `id` in buckets of different shards could get the same operation ID. An SDK shows the
  version with the highest ID and has no rule for a tie, so the result depended on the order of each client's download. Every checksum was valid.
- **Cause.** Each shard numbered its operations from the last sentinel event's checkpoint ID.
- **Fix.** With N shards, a shard takes the IDs that are congruent to its index modulo N. No format changes: logs, feeds and storage already hold sparse IDs.
- **Tests.** `SequencerTest.givesNoTwoShardsTheSameOperationId` failed without the fix. It replaces the expected failure `ordersDocumentsWithSameRowIdByTheirWritesAcrossShards`,
  which demanded that the later write wins. P1 orders one document's writes, and a snapshot orders two documents by its scan even with one shard.
  `ShardScenarioTest.reachesCommonCheckpointAfterOneShardHasUsedUpItsOperationIds` covers a shard that runs out of IDs.
- **Cost.** The shards share the 65,536 IDs between two sentinel events, so each has 65,536 / N. Evenly spread operations need as many bumps as with one shard. If one
  shard gets a whole burst, its next checkpoint needs up to N times as many. This was not measured.
- **Rejected.** Refusing shards for rules whose `id` is not `_id` would refuse a revocation for an existing rule set, and `_id AS id` collides too, for `1` and `"1"`.
- **Remains.** A tie that an earlier release has stored, or that its leader writes during the upgrade, stays until either document changes or a migration replaces the stream.
