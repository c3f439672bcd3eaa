# A rollback after `confirm-restore` served nobody

- **Found by** an independent model tester.
- **Symptom.** A backup from a migration was restored and confirmed. A later `rules migrate rollback` succeeded, and every client got `RULES_OUTDATED`.
- **Cause.** [The earlier fix](bug-confirmed-restore-serves-replaced-rules.md) recorded the confirmed rules like deployed ones, whose predecessor must never serve.
- **Fix.** `RulesHold.confirmed` distinguishes them. The next command removes a confirmed hold that has ended, and `rollback` or `abort` redirects one that has not.
- **Tests.** `RequestedDeploymentTest.servesARollbackAfterAConfirmedRestoreOfAMigration`, and `DeploymentModelTest`, which had excused every hold after an undo.
- **Cost.** One optional field of the record.
