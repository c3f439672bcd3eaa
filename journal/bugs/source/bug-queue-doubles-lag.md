# On DocumentDB, a replicated queue halved the tolerated lag

- **Found by** an independent model tester, in the [fix for reinserted keys](bug-reinserted-reference-key.md).
- **Symptom.** With a lag of 11 s and a collection of five documents that were constantly replaced, no edit was confirmed in 70 s. Before that fix, confirmations took up to 16 s.
- **Cause.** Each delete of a reference key expired the checks in advance. A request then waited for the lag twice, which exceeded its timeout of 20 s.
- **Fix.** A check no longer expires as a whole. For each collection it uses either the key that it found, or the last delete of a reference key that its listing follows (`PendingCheck`).
  A queue's own deletes thus prove it, and the checks in advance prove the other collections.
- **Tests.** `IngestLivenessTest.answersWithinRequestTimeoutDuringLagAndDeletesOfReferenceKey` and `answersWithinRequestTimeoutWhileDocumentsLiveForLessThanLag`.
- **Limit.** A request waits for the lag and the lifetime of one reference key. If documents live for about as long as the lag or longer, the requests that follow the delete of a
  reference key within one lag still wait for up to twice the lag.
