# Bumps without acknowledgements starved later requests

- **Found by** a model, while it worked on another bug.
- **Symptom.** While the source's majority writes took 2 s, the writer repeated the same 1,024 stamps, and nothing else was confirmed.
- **Cause.** Each bump was applied but timed out, and `BumpScheduler.failBump` put its stamps in front of all later ones again.
- **Fix.** When a second bump in a row fails and its stamps do not fit into one bump with the waiting ones, they are discarded, and the submissions fail.
  Every caller repeats its stamp until it sees it in the change stream, so none is lost. Moving them to the end of the queue would have let it grow until the writer refused everything.
- **Tests.** `BumpSchedulerTest.writesLaterStampsWhileNoBumpIsAcknowledged`. The fix was not run against a lagging replica set.
- **Cost.** After a failover under load, a discarded request waits for its gateway's next resend. A repair of the sentinel still needs acknowledged writes.
