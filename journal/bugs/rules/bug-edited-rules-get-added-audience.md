# An edited earlier file was opened to an added audience

- **Found by** a review by a model.
- **Symptom.** After an audience was added, an earlier file without `audience` got it, if the file had been edited or was older than the last 100.
- **Cause.** [The earlier fix](bug-previous-rules-keep-added-audience.md) recognized rules by their fingerprint.
- **Fix.** `TokenPolicyHistory` keeps every policy, whatever its rules. New rules must name a value if the current one admits a token that any of those refused.
- **Tests.** `DeploymentSequenceTest.doesNotOpenEditedRules*`, `DeploymentModelTest`.
- **Cost.** Once an audience was added or replaced, or a claim removed, every deployment of other rules must state that value. A mistyped one that was aborted counts too.
- **Failed attempt.** Storing a policy that came without new rules only once `abort` could no longer undo it made the mistyped audience harmless. `DeploymentModelTest` then found 210 violations: a file is narrowed to one audience, that change is aborted or replaced, and the edited file is later served to the wider one. The refusal stays.
- **Limits.** A policy that a release had replaced before the history existed is stored nowhere.
