# A displaced cluster took the database back after a restart

- **Found by** an independent model tester.
- **Symptom.** With the sentinel deleted and the owner stopped, the displaced cluster wrote its own sentinel, and the owner then confirmed nothing.
- **Cause.** `OwnershipGuard` kept `SOURCE_OWNED` only in memory.
- **Fix.** A node that finds another cluster's sentinel at a recorded address stores that in the metadata. The record decides while no sentinel names an owner,
  and goes when a node reads its own cluster's sentinel or the cluster moves to another database. No node is ready before its first read of the sentinel has succeeded or failed.
  The record also refuses a node that cannot reach the source. A second tester had found that such a node stayed ready and served lower checkpoints.
- **Tests.** `SourceOwnershipTest.leavesDeletedSentinelToItsOwnerAfterRestart`, `refusesNodeWithoutSourceWhosePeerHasFoundAnotherOwner` and `forgetsOwnerOfPreviousDatabase`.
- **Cost.** A new metadata key, which earlier releases ignore. A displaced cluster whose owner is gone needs `cluster take-over` even if the sentinel is gone too.
