# A node of 0.4.0 ignored `metadata restore --rules-version`

- **Found by** an independent model tester.
- **Symptom.** The command asked for version 2, the node restored version 1, and the exit status was 0.
- **Cause.** The selection is a query parameter, which earlier releases ignore.
- **Fix.** The command sends a selection only at feature level 5.
- **Test.** `EarlierReleaseTest.sendsNoSelectionOfVersionsThatTheNodeWouldIgnore` failed without the fix.
- **Cost.** None.
