# New clients read storage in a loop while a stream published nothing

- **Found by** a model, in the profile of a [source failover at the peak](../../measurements/release-0.7-at-scale.md). An independent model tester had seen it on a paused stream with shards.
- **Symptom.** While the source was down and no write arrived, the service used 40 cores instead of the usual 32. About 25 of them served `storage.readSummaries`, and they were missing during the catch-up.
- **Cause.** A bucket is loaded at the log's position, which can be past the last checkpoint. A transfer then reads the bucket's summary at the checkpoint from storage. After any transfer that has waited,
  the session starts another one, in case it has missed a checkpoint. That one read the same summary, waited, and so started a third. Only a later checkpoint ended the loop, so it showed only during a stall or a backlog.
- **Fix.** A second transfer at the same checkpoint takes the summaries from the session's cursors. Lookups already had such a rule in `BucketSelection.isResolvedAt`.
- **Test.** `SessionTest.stopsReadingStorageWhileOperationsStayUnpublished` failed for a data bucket without the fix. It passes for a lookup either way.
  `ShardedStreamTest.readsNoStorageForIdleClientWhileShardsAreAtDifferentCheckpoints` is no longer an expected failure.
