# A rollback could be rolled back

- **Found by** a review by a model.
- **Symptom.** A repeated `rollback` returned to the faulty rules if the first was being staged, had become a migration, or was confirmed after its staging had failed.
- **Cause.** Only a staging recorded that it was a rollback, and only its switch read that.
- **Fix.** Held rules and migrations record it too, and `rollback` is refused while the requested deployment is one. `abort` still cancels it.
- **Tests.** `RequestedDeploymentTest.refusesRollbackOfARollback`, `DeploymentModelTest`.
- **Cost.** An optional field in three records, which earlier releases ignore.
