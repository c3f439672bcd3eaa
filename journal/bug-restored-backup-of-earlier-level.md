# Backups from before the upgrade lowered checkpoints

- **Found by** an independent model tester.
- **Symptom.** Nodes and source were restored from backups of 0.4.0 and started with 0.5.0, one node 8 s late. Checkpoints stayed below
  those that clients held, also after status showed feature level 5.
- **Cause.** `RecoveryFence` read the feature level once, when the leader started.
- **Fix.** A leader that started on an unverified log moves above the clock as soon as the level allows it. Its node does so also after losing
  the stream: a second tester showed that the late node often takes it over.
- **Test.** `RecoveryFenceTest.movesAboveClockOnceRestoredMetadataReachesLevelFive` and `movesCounterAtLevelFiveAfterLeadershipHasEnded` failed without the fix.
- **Cost.** Checkpoints pause for one metadata update.
- **What remains.** The tester's script still fails. Until the last node returns, checkpoints are low, and they stay low if the first leader's node restarts before that. The absent node can still
  run 0.4.0, which has no clock fence, and a wait for it would stop every simultaneous upgrade in which a node fails. The runbook asks for
  `cluster take-over` after such a restore. `RecoveryFenceTest.publishesOnlyAboveClockAtLevelFour` is expected to fail.
