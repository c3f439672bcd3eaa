# The end of a migration with unchanged rules was not counted

- **Found by** a review by a model.
- **Symptom.** A migration changed the shard count and narrowed the audience. A backup from its middle was restored without a hold, so `abort` could restore the audience again.
- **Cause.** The coordinator raised the rules generation only when a rules text stopped serving.
- **Fix.** `RuleSetState.writeStep` also raises it when a token policy disappears, and when a text starts to serve.
- **Tests.** `RequestedDeploymentTest.countsTheEndOfAMigrationThatChangesOnlyShardsAndAudience`.
- **Cost.** Up to two more bumps for each migration. A backup from before its first move or its end is held more often.
