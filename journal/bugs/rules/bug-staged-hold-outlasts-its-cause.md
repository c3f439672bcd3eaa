# A staged hold outlasted its cause

- **Found by** an independent model tester.
- **Symptom.** The operator corrected the document that a hold named, and deployed the file again. The command repeated the stored reason.
- **Cause.** A held staging was never checked again.
- **Fix.** A deployment of the same rules removes the hold, so the checks run on the current staged rows.
- **Tests.** `StagingCommandTest.checksHeldRulesAgainWhenTheyAreDeployedAgain`.
- **Cost.** A dry run and `--no-wait` no longer report that hold.
- **Limits.** A held migration still keeps its reason until `confirm`, `abort` or other rules.
