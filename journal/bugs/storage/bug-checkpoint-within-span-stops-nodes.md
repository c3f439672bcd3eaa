# All storage nodes stopped after a re-snapshot on a lagging source

- **Found by** an independent model tester.
- **Symptom.** The change stream lagged by more than `compaction_delay` while a re-snapshot ended. Every storage node then exited with `READ_POINT_COMPACTED`.
- **Cause.** [The sweep during a snapshot](bug-snapshot-keeps-every-version.md) assumed that no later checkpoint lies among operations of that age. On DocumentDB, the checked checkpoint can be one lag old.
  Reads at it were refused, as designed. But it then became the horizon, and the compactor's own read was refused too. Only a bucket of over 2,048 entries needs that read.
- **Fix.** A bucket whose swept span contains the horizon is swept no further until the horizon has passed the span.
- **Rejected.** Ending the span at the last chunk would exclude such a checkpoint, but the feed does not say where that is.
- **Test.** `BucketStoreTest.sweepsNothingThroughCheckpointWithinSweptSpan` failed without the fix for the large bucket.
- **Cost.** A client that needs such a bucket from storage waits for the next checkpoint, as it did before the nodes stopped.
