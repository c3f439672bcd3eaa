# A bump that matched nothing counted as damage

- **Found by** a model's review of the code. It was reproduced in unit tests, not on real processes.
- **Symptom.** Every stream re-snapshots although the sentinel is intact.
- **Cause.** `SentinelUpdater.handleMismatch` started an epoch after any bump that matched nothing, even if its own read then showed a valid sentinel.
  A bump also matches nothing on a deposed primary, whose counter is behind the writer's.
- **Fix.** The writer decides from `readLatestSentinel`: a marker write that a majority acknowledges, and then a read on the same server. A deposed
  primary fails that write. If the result satisfies the bump's condition, the writer repeats the bump.
- **Tests.** `SentinelUpdaterTest.keepsEpochWhenBumpReachesDeposedPrimary` and `keepsEpochWhenReadAfterMismatchShowsValidSentinel` both failed without the fix.
  `SentinelCollectionIT.readsLatestSentinelOnlyAfterMajorityAcknowledgedMarker` covers the commands.
- **Cost.** Two writes and two reads before each repair. An ordinary bump is unchanged.
