# The rollback of a paused or stalled stream became a migration

- **Found by** an independent model tester.
- **Symptom.** `rules migrate rollback` during a pause or an outage of the source built a new stream without checks. Every client downloaded everything again, and got a half-loaded collection.
- **Cause.** The planner fell back to a migration after 15 s of any stall. A deployment prints that plan first, but a rollback prints none.
- **Fix.** A paused stream is planned like any other, and applies the change when it resumes. A rollback that cannot be planned is refused, unless it has `--migrate-over`.
- **Tests.** `StagedRulesIT.rollsBackAPausedStreamWithoutAMigration`, `RequestedDeploymentTest.rollsBackWithAMigrationDuringAnOutageOnlyOnRequest`.
- **Cost.** A deployment on a paused stream takes effect only after `stream resume`, unless it has `--migrate`. A rollback must be repeated after an outage.
