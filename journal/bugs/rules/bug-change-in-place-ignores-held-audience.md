# A change in place ignored a held audience

- **Found by** an independent model tester.
- **Symptom.** While the removal of an audience was held, a small or staged deployment without `--audience` discarded the hold, and that audience got the new rows.
- **Cause.** Only migrations and known rules reached `selectPolicy`.
- **Fix.** Every plan and deployment selects its policy first; see [one requested deployment](../../rules/requested-deployment.md).
- **Tests.** `RequestedDeploymentTest.refusesRulesWithoutAudienceWhileItsRemovalIsHeld`, `DeploymentModelTest`.
- **Cost.** That deployment is refused until it names its audience.
