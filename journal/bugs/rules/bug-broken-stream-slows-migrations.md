# One broken stream slowed all migrations

- **Found by** an independent model tester.
- **Symptom.** While a stream without a quorum could not be sealed, another rule set's rollback of 5 s had reached 35% after 76 s.
- **Cause.** One thread ran the blocking steps of all rule sets, and counted each step as 250 ms.
- **Fix.** `StepScheduler` runs each rule set's steps independently and measures their time. By reading, `confirm` and `rollback` also lacked the check of the
  source's ownership that a deployment has; it is added, without a test.
- **Tests.** `StepSchedulerTest` tests the new class, so it could not run without the fix. The tester's reproduction fails without it.
- **Cost.** One thread for each rule set whose step is running.
