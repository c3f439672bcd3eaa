# A DocumentDB source that was rebuilt with its sentinel stalled every stream

- **Found by** a model, while it fixed [a related bug](../replication/bug-token-of-earlier-epoch.md).
- **Symptom.** The source was rebuilt at the same address with an exact copy of the sentinel. The streams stayed `stalled` with `BARRIER_TIMEOUT` until `cluster take-over`.
- **Cause.** The new server took the resume tokens for future positions. Only a new epoch discards a silent token, and an intact sentinel started none.
- **Fix.** The metadata records the UUID of the sentinel's collection for each epoch. A verified node that reads another one after a reconnection reports the sentinel as damaged (`RebuildDetector`).
- **Tests.** `SentinelServiceTest.startsEpochAfterRebuildWithExactCopyOfSentinel`, `DocumentDbEngineTest.readsAnotherUuidAfterSentinelCollectionIsRecreated`.
- **Cost.** A query and a listing for each node, connection and epoch, and the metadata key `sentinel-collection`, which earlier builds ignore.
- **What remains.** A rebuild that keeps the UUID, or that precedes its record, still stalls. The simulator keeps it if the collections are created in the same order, and nothing here has run against Azure.
  Such a cursor is as silent as one that skips a long backlog, which must not cause a re-snapshot. `IngestLivenessTest.stallsAfterRebuildThatKeepsSentinelUntilResnapshotIsRequested` shows the limit.
