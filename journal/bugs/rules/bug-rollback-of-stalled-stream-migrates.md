# The rollback of a paused or stalled stream became a migration

- **Found by** an independent model tester.
- **Symptom.** `rules migrate rollback` during a pause or an outage of the source built a new stream without checks. Every client downloaded everything again, and got a half-loaded collection.
- **Cause.** The planner fell back to a migration after 15 s of any stall. A deployment prints that plan first, but a rollback prints none.
- **Fix.** A rollback that cannot be planned is refused, unless it has `--migrate-over`.
- **Failed attempt.** Planning a paused stream like any other let the rollback wait for the resume. An independent model tester then showed a mistyped deployment that emptied every tablet: the checks had compared both versions on the collection that the pause's load had just emptied.
- **Tests.** `StagedRulesIT.refusesRollbackOfAPausedStream`, `RequestedDeploymentTest.rollsBackWithAMigrationDuringAnOutageOnlyOnRequest`.
- **Cost.** A rollback must be repeated after a pause or an outage.
