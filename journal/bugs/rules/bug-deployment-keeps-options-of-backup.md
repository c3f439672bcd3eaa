# The deployment that ended a restore's hold kept the backup's options

- **Found by** a review by a model.
- **Symptom.** Partial checkpoints were turned off after a backup. After its restore, a deployment without options left them on.
- **Cause.** An omitted option keeps the stored value, which a hold marks as possibly outdated.
- **Fix.** The first deployment of a held rule set takes the default for an omitted option, and says so. `rules confirm-restore` keeps the backup's value.
- **Tests.** `OptionChangesTest.doesNotKeepPartialCheckpointsOfBackup`.
- **Cost.** That deployment must repeat `--partial-checkpoints` to keep them.
