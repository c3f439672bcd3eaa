# The end of a migration waited for the stall that it should end

- **Found by** an independent model tester.
- **Symptom.** Corrected rules stayed queued behind a rolled-back version while the serving stream was stalled, and `finish` freed nothing on a full disk.
- **Cause.** `MigrationPlanner` required a current destination for every step, also for sealing a stream without users.
- **Fix.** An aborted stream without users is sealed at once. If both streams are stalled by a cause that needs the operator, `abort` and `finish` also move users
  and seal. The seal still yields the lower bound, so no checkpoint falls. An outage of the source does not count: the moved clients would all download at its end.
- **Tests.** `MigrationPlannerTest.sealsAbortedCandidateWithoutUsersWhileActiveStreamIsNotCurrent` and `endsMigrationOfTwoBlockedStreamsOnlyOnCommand` failed without the fix.
- **Below half of the reserve,** most members refused the entry that seals the stream, so nothing was deleted. A member now accepts the entries of a stream whose seal
  is requested, up to a quarter of its free space above 2 MiB. `FullDiskMigrationIT` failed without that. A member that lacks more, or needs a Raft snapshot, still refuses.
- **After a restart or an election in that state,** no leader became ready, so none reported `DISK_FULL` and the seal was never requested. The coordinator now asks the members of a stream
  without a leader for their disk state, and applies the leader's rule if a majority answers. `LeaderlessFullDiskMigrationIT` failed without that.
- **Cost.** The bound can exceed the stalled survivor's last checkpoint. Connecting clients then wait until it publishes. A survivor without a leader serves nobody until the deletion has freed enough space.
