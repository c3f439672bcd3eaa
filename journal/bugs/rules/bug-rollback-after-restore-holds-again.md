# A deployment after a restore offered a rollback that stopped the rule set

- **Found by** an independent model tester who had only the manual.
- **Symptom.** A migration that ended `RULES_OUTDATED` named `rules migrate rollback` as its next step. That command succeeded, and the hold then refused every client. Nothing leaked.
- **Cause.** The migration kept the old version for the usual rollback window, although that version may never serve.
- **Fix.** A deployment under a hold has no rollback window.
- **Tests.** `RestoredDeploymentTest.keepsNoRollbackWindowForTheRestoredRules`.
- **Cost.** `--retire-after` has no effect on such a deployment.
- **Limits.** With `--manual`, a rollback still returns to the hold.
