# `metadata restore` succeeded without restoring later rules

- **Found by** an independent model tester.
- **Symptom.** After a restore of the nodes from backups, the restore of a later export exited with 0, and the old rules kept serving revoked rows.
- **Cause.** The command skipped each existing rule set without comparing or naming it.
- **Fix.** It restores the missing rule sets, and then fails if an export of the same cluster has a later version with other rules than those that serve. It names every rule set that it skips. An audience has no version,
  so a later change of the audience alone is not refused. The runbook asks to repeat later deployments.
- **Test.** `RuleSetRestoreTest.refusesExportOnlyIfItHasLaterRulesThanTheExistingRuleSet`. The tester's script, which expects the command to replace the rules, gets the refusal and still fails.
- **First version.** It refused before any change, compared the versions of different clusters and the rules' text, and counted an unused candidate. A second tester showed that it blocked valid restores.
- **Cost.** None.
- **Later.** [The sentinel's generations](../../source/metadata-generations.md) hold such rule sets without an export. This check remains for a source that was restored too.
