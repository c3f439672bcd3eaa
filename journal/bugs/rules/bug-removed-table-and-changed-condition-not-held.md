# A removed table, and a wrong condition without a sample, were not held

- **Found by** a review by a model.
- **Symptom.** Clients lost rows after a deployment that omitted a table by mistake. They also did if no client had connected since the gateways started, and a comparison value or an already used claim was wrong.
- **Cause.** An omitted table counted as intended. Without users, only the name of a claim that the rules had never read counted as unchecked.
- **Fix.** An omitted table with rows is held like any other loss. Without users, every new condition on a claim or parameter of an existing table is held.
- **Tests.** `RowLossesTest.reportsLossesThatSuggestMisspelledNames`, `UserLossesTest.reportsOnlyNewConditionOfExistingTableWithoutUsers`, `InPlaceRulesIT`. Some of their cases had asserted the earlier behavior.
- **Cost.** Removing or renaming a table needs `confirm` or `--accept-row-loss`.
- **Rejected.** Storing the sample, which would write users' claims to disk and still be empty in a new cluster.
- **Not fixed.** A fault that removes half of a table or less, or affects only users outside the sample. The same rules can be an intended revocation, so no check of the data tells the two apart,
  and holding every loss would hold every revocation (`RowLossesTest.reportsAFaultThatRemovesHalfOfATable`, expected to fail).
