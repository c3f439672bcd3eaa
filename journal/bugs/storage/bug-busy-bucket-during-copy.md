# A busy bucket exhausted the heap at the end of a partition copy

Found by an independent model tester.

**Symptom.** A replaced node with a heap of 256 MB exited with `OutOfMemoryError` when its copy ended, after one bucket had received 2.5 million operations meanwhile.

**Cause.** A tail cannot be sealed before the bucket's imported head has arrived, so the feed appended to one value without a bound. Compaction then decoded it whole.

**Fix.** The feed writes the tail records of an importing partition to keys of their own (`StagedTails`). After the last chunk they move into the heads in steps of
256 KiB, each of which seals long tails. The keys are within the partition's range, so every release deletes them with an interrupted import.

**Test.** `PartitionCopyTest.keepsHeadShortWhileTheFeedAppendsToAnImportedBucket`.

**Cost.** Index entries that arrive during a copy are written twice. No format changes.
