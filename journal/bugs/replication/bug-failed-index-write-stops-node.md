# A failed write of the document index stopped the node

Recorded as a limit of the [disk budget](../../storage/disk-budget.md); an independent model tester noted the same path for damage that a compaction finds.

**Symptom.** A flush of the index on a full disk stopped the node, with its other streams and its clients.

**Cause.** Every exception of a state machine is fatal, although the index can be replayed from the log.

**Fix.** After a write fails for lack of space or for damage, the index drops further changes and refuses every read, and its flushed position stays, so the log keeps
the entries. The member is reopened once the disk has room.

**Test.** `RocksIndexTest.refusesReadsAndFlushesInsteadOfThrowingOnceAWriteHasFailed`, in which a compaction meets a damaged block. No test fills the disk under the index.

**Cost.** None.
