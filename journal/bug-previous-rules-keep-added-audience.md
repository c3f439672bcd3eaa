# The previous rules were deployed for an added audience

- **Found by** an independent model tester.
- **Symptom.** A migration restricted the rules and added an audience. Deploying the previous file in the rollback window gave that audience all rows.
- **Cause.** `DeploymentMethods.selectPolicy` considered the active version's audience only while the new version could be discarded.
- **Fix.** A deployment of the active version's rules must name its audience and claim if the two versions differ in them.
- **Tests.** `DeploymentSequenceTest.doesNotOpenPreviousRulesToAudienceOfMigrationInProgress` failed without the fix.
- **Cost.** One more refusal.
- **What remains.** After the migration the previous version is deleted, and its file is deployed like any other, for the current audience.
