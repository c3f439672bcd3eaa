# `metadata restore` succeeded without restoring later rules

- **Found by** an independent model tester.
- **Symptom.** After a restore of the nodes from backups, the restore of a later export exited with 0, and the old rules kept serving revoked rows.
- **Cause.** The command skipped each existing rule set without comparing or naming it.
- **Fix.** It changes nothing and fails if the export has a later version with other rules. It names every rule set that it skips. An audience has no version,
  so a later change of the audience alone is not refused. The runbook asks to repeat later deployments.
- **Test.** `RuleSetRestoreTest.refusesExportOnlyIfItHasLaterRulesThanTheExistingRuleSet`. The tester's script, which expects the command to replace the rules, gets the refusal and still fails.
- **Cost.** Missing rule sets of such an export can be restored only after that deployment.
