# Backups from before the upgrade lowered checkpoints

- **Found by** an independent model tester.
- **Symptom.** Nodes and source were restored from backups of 0.4.0 and started with 0.5.0, one node 8 s late. Checkpoints stayed below
  those that clients held, also after status showed feature level 5.
- **Cause.** `RecoveryFence` read the feature level once, when the leader started.
- **First fix, in 0.5.0.** A leader that started on an unverified log moved above the clock as soon as the level allowed it. Its node did so also after losing
  the stream: a second tester showed that the late node often takes it over. Checkpoints were still low until the last node returned, and stayed low if the first
  leader's node restarted before that. The absent node could run 0.4.0, which has no clock fence, and a wait for it would have stopped every simultaneous upgrade in which a node fails.
- **Fix.** With the [minimum feature level](../../cluster/minimum-feature-level.md), no node of 0.4.0 takes part, so the clock fence needs no level. The deferred fence is deleted.
- **Test.** `RecoveryFenceTest.publishesOnlyAboveClockAtLevelFour`, which was expected to fail in 0.5.0.
