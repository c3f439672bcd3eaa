# A sentinel that was edited while no cursor was open was never repaired

- **Found by** a model, while it worked on another bug.
- **Symptom.** After a foreign `$inc` of the counter, a stream without a position stalled with `BARRIER_TIMEOUT` for good.
- **Cause.** Only streams looked at the complement. Bumps still matched, and `ImageVerifyingCursor` fetches nothing after a new start while the sentinel is malformed.
- **Fix.** Every node reads the sentinel every 5 s. If the writer's node finds it malformed in any way, the next bump confirms that on the primary and starts an epoch.
  An independent model tester found that an `offset` of 2^47 stalled even open cursors with `INTERNAL_ERROR`, because it has no checkpoint ID. It now counts as malformed.
- **Tests.** `SentinelUpdaterTest.repairsMalformedSentinelThatOnlyPeriodicReadFinds` and `parsesOffsetBeyondCheckpointIdsAsDamage`.
- **Cost.** None.
