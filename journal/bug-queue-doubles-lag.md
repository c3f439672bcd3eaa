# Open: on DocumentDB, a replicated queue halves the tolerated lag

- **Found by** an independent model tester, in the [fix for reinserted keys](bug-reinserted-reference-key.md).
- **Symptom.** With a lag of 11 s and a collection of five documents that were constantly replaced, no edit was confirmed in 70 s. Before that fix, confirmations took up to 16 s.
- **Cause.** Each delete of a reference key expires the checks in advance. A request then waits for the lag twice, which exceeds its timeout of 20 s.
- **Fix.** None has been tried. The earlier fix stays, because it prevents an early answer.
- **Test.** `IngestLivenessTest.answersWithinRequestTimeoutDuringLagAndDeletesOfReferenceKey` is expected to fail.
