# A repeated `confirm-restore` served revoked rules

- **Found by** an independent model tester.
- **Symptom.** A backup from a staged revocation by a claim was restored and confirmed. The repeated check held the revocation, so the rule set never served again. A second `confirm-restore` served the revoked rows.
- **Cause.** The hold admits no client, so the check had no user. And `confirm-restore` assumed that a held deployment had never served, although it can have passed the same check before the restore.
- **Fix.** Gateways sample the users whom a hold refuses. A staging or migration that the coordinator has held or cancelled remains what `confirm-restore` waits for, and the command prints that reason.
- **Tests.** `ClientRefusalTest.samplesUserWhomTheHoldRefuses`, `RequestedDeploymentTest.keepsHoldAt*`, and `DeploymentModelTest`, which had skipped its check for every held deployment.
- **Cost.** If the backup itself had such a held deployment, the rule set serves only after `rules migrate confirm` or `abort`.
- **Wrong guess.** Waiting for every held deployment. One that its own command has held cannot have served without a further command.
