# One account with many devices starved the node's other users

- **Found by** an independent model tester, with 900 sync streams of one user.
- **Symptom.** Another user got no line, not even a keepalive, for as long as the load lasted.
- **Cause.** Each request confirms all of its user's sessions, and `WriteScheduler` wrote other lines only when no confirmation was queued.
- **Fix.** After four confirmations, it takes one other connection. Small checkpoints are still not charged to their user.
- **Test.** `WriteSchedulerTest.writesOtherLinesWhileConfirmationsRemain` failed without the fix.
- **Cost.** During a fan-out, a queue of confirmations waits for up to a quarter more writes. That was not measured.
