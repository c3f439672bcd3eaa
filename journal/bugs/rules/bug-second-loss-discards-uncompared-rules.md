# A second loss discarded the rules that the first had held

- **Found by** an independent model tester.
- **Symptom.** A revocation was [held because the active stream was lost](bug-loss-publishes-unchecked-rules.md). Its own log was then lost too. The earlier rules were rebuilt and served without a command.
- **Cause.** `MigrationPlanner.redirectAfterLoss` kept such a deployment only while its stream was intact.
- **Fix.** It is rebuilt, and then held again.
- **Tests.** `LossDuringStagingTest.holdsTheStagedRulesAgainIfTheirHeldRebuildIsLostToo`, and `DeploymentModelTest`, which had let a loss discard any held deployment.
- **Cost.** The outage lasts until `confirm` or `abort`, as after the first loss.
