# Updates during a re-snapshot filled the disk that it needed

- **Found by** an independent model tester.
- **Symptom.** 7.5 MB of rows got 3 MB/s of updates during a re-snapshot of 100 s. Storage grew to 220 MiB, and the stream stalled with `DISK_FULL` for good.
- **Cause.** A version was deleted only if its successor was at or below the horizon, which is a checkpoint. A snapshot publishes none.
- **Fix.** The operations from the last checkpoint to the last one of `compaction_delay` ago form a `SnapshotSpan`. A sweep deletes the PUTs of the span that it supersedes, and keeps REMOVEs
  and everything up to that checkpoint. The history has the checksums, so pages omit those PUTs as they omit any superseded one.
  The bucket's head records the span, from feature level 7 on, and a read within it is refused. So no answer depends on the claim that no checkpoint lies there.
- **Rejected.** Raising the horizon would refuse the served checkpoint. A span in the store's state would not travel with a partition's copy. Without a recorded span, the format could have stayed,
  but a gateway that missed the snapshot's start reads at its head's last operation, and would have lacked rows.
- **Tests.** `BucketStoreTest.deletesVersionsBetweenCheckpointsDuringEachSnapshot`, `StoreMaintenanceTest`, and `BucketStoreModelTest` with long snapshots, copies and crashes. The first and the last fail if the sweep also deletes below the span.
- **Cost.** A snapshot that lasts longer than `compaction_delay`, also a first one, reads a bucket's index again whenever it has grown by half, in two transactions or more. That was not measured at a large size.
- **Later.** The other shards of a stream [got their own bounds](../storage/bug-other-shards-keep-every-version.md).
