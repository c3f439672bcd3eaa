# A stalled client got rows that existed only while its user had no access

- **Found by** an independent model tester.
- **Symptom.** While a link stalled, its user lost a bucket and regained it. The client then got row versions that were written and replaced in between.
- **Cause.** The session skipped the checkpoints without access, so its cursor still counted as live, and live cursors get the gateway's operations uncompacted.
- **Fix.** Every new resolution ends that state, because access cannot change without one. The next transfer then omits superseded versions, as a connection's first one does.
- **Test.** `SessionTest.sendsNoSupersededVersionToStalledClientThatLostAndRegainedTheBucket`.
- **Cost.** After a change of its lookups, a client's next checkpoint searches its changed buckets for superseded rows, and can need a storage read.
  It also omits them from buckets that the user never lost: a second tester got 14,160 of 42,480 versions, with the same rows at each checkpoint. P1 now says so.
