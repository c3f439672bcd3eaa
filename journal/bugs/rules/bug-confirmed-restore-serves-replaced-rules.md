# A confirmed restore served the rules that its deployment had replaced

- **Found by** an independent model tester.
- **Symptom.** A backup was taken during a staged revocation, and restored after the switch. No command had followed it, so the runbook prescribed `confirm-restore`. Clients got the revoked rows until the scan had been repeated.
- **Cause.** The command confirmed whatever the backup was serving, not what the operator had requested.
- **Fix.** It confirms the rules that all users get without a further command, and the hold lasts until they have them. A restored staging continues meanwhile, and a migration moves its users at once.
- **Tests.** `RequestedDeploymentTest.servesAConfirmedBackupFromAStagingOnlyAfterItsSwitch`, `DeploymentModelTest`. Both failed when the confirmation removed the hold at once.
- **Cost.** Clients wait for the rest of that scan. `rules migrate abort` serves the earlier rules instead.
