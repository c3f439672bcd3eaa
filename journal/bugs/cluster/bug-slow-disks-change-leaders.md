# Slow disks during a snapshot make leaders change repeatedly

- **Found by** a model, in the [measurements of the background budget](../../cluster/background-budget.md).
- **Symptom.** Leaders handed over 23 times in one run on saturated disks.
- **Cause.** During a snapshot, `LeaderWatchdog` tolerated a slow disk only if a sync completed within every ten ticks. On saturated disks every member misses that at some time.
- **Wrong guess.** That no fix exists, because a long sync cannot be distinguished from a stopped disk before it ends. That holds for one sync, but not for the repetition.
- **Fix.** Each term that starts during a snapshot doubles the limit, up to 8 s. Every member sees the terms, so a successor needs no message.
- **Test.** `LeaderWatchdogTest.leadersStopChangingDuringBulkLoadWhileEachSyncTakesTwentyTicks`. It replaces a test that expected no hand-over at all, which contradicted the
  test of a stopped disk. The run on saturated disks was not repeated.
- **Cost.** After four changes of leader, a stopped disk delays that snapshot by 8 s instead of 0.5 s.
