# A backup from the middle of a deployment was not held

- **Found by** a review by a model.
- **Symptom.** After the restore, users who had moved, or had received a change in place, got the earlier rules again. The deployment that ended a hold also kept the audience of the backup.
- **Cause.** The rules generation counted only the last user of a migration, and an omitted value came from the backup.
- **Fix.** The first move counts too. If the progress generation shows a restore, a rule set that serves two versions is held. A deployment that ends a hold must name each value that ever differed from its default.
- **Tests.** `GenerationGuardTest.holdsOnlyRuleSetWhoseBackupIsFromTheMiddleOfAChange`, `RequestedDeploymentTest.offersNoAbortToTheAudienceOfABackup`, `DeploymentModelTest`. Only the first failed when `LostProgress` did not start the hold. The model starts it directly.
- **Cost.** Such a restore needs a command.
- **Rejected.** Counting the first checkpoint of a change in place. An export directly after `rules deploy` would then be held or not by chance.
- **Limits.** If the backup has only ever had the default audience and no claim, omitting them is accepted with a warning, although a lost deployment can have set the first ones. Refusing that would affect every restore of a cluster that never uses them.
