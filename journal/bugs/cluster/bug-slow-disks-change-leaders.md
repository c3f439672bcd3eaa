# Slow disks during a snapshot make leaders change repeatedly

**This bug is open.**

- **Found by** a model, in the [measurements of the background budget](../../cluster/background-budget.md).
- **Symptom.** Leaders handed over 23 times in one run on saturated disks.
- **Cause.** During a snapshot, `LeaderWatchdog` tolerates a slow disk only if a sync completes within every ten ticks.
- **Why it is not fixed.** A longer sync cannot be distinguished from a stopped disk before it ends, and a higher limit prolongs the stall after a real failure.
- **Test.** `LeaderWatchdogTest.keepsLeaderDuringBulkLoadWhileEachSyncTakesTwentyTicks` is expected to fail.
