# A large valid document held a staged change

- **Found by** an independent model tester.
- **Symptom.** A change added a column to a row of 15 MB. The hold said that the new rules reject the document, but they served it after `confirm`.
- **Cause.** Rows that exceeded the limits only in both versions together got the same mark as a rejection by the staged rules.
- **Fix.** The evaluator then tests the staged version's rows alone. If they fit, the mark has no cause, so it holds nothing, and the switch reads the key again as before.
- **Tests.** `StagedEvaluationTest.reportsNoRejectionIfEachVersionFitsAlone`.
- **Cost.** Such a document's rows are hashed once more.
- **Limits.** The checks count no staged rows for such a document.
