# A migration published a reload that `stream pause` was withholding

- **Found by** an independent model tester.
- **Symptom.** With the rule set paused for a reload, a deployment migrated its users to a new stream with 650 of 1,000 rows. In a migration's rollback window, the pause stopped only the stream without users.
- **Cause.** A migration waited only for a stream that had read the drop, and a rule set's name denoted only its active stream.
- **Fix.** A migration makes no first move while the active stream is paused. `stream pause` and `stream resume` with a rule set's name act on both streams, so they also stop a migration that has moved users.
- **Wrong guess.** The first fix read the pause from the stream's status. An independent model tester killed its leader, and the users moved during the election. It now comes from the metadata.
- **Rejected.** Waiting before every move. An operator who pauses one stream by its ID can then no longer move its users to the other.
- **Tests.** `PausedMigrationIT`, and `MigrationPlannerTest.awaitsPauseInMetadataOnlyBeforeFirstMove` for the second fix. Killing the leader in the first test did not show that bug, because the election was too short.
- **Cost.** A migration that revokes access waits for the resume, as a change in place does.
