# A node of release 0.6 could carry a hold's confirmation over to a later hold

- **Found by** a review by a model, from the code. It was not shown on processes.
- **Symptom.** After a further restore, the new hold could count as confirmed, so `abort` could end it and serve the backup's rules.
- **Cause.** `RulesHold.confirmed` was stored below feature level 7, and a node keeps the fields that it does not know when it replaces a record.
- **Fix.** The field is stored only from level 7 on. The level's samples now have it.
- **Elsewhere.** An independent model tester showed the same with `Migration.isRollback`: a deployment through a node of 0.6 inherited it, and its `rollback` was refused. `RuleSetState` now omits that flag, `uncompared` and `HeldRules.isRollback` below level 7.
- **Tests.** `RequestedDeploymentTest.storesNo*FlagBelowFeatureLevel7`, `DeclaredFormatsTest`.
- **Cost.** During an upgrade, an `abort` or `rollback` after `rules confirm-restore` can need that command again. As in release 0.6, a second `rollback` then cancels a rollback that migrates, and a second loss discards uncompared rules.
