# A stream that full disks left without a leader told the operator to start its members

Found by `DiskBudgetIT.stallsBeforeAllDisksAreFullAndStartsOnFullDisks`, which failed once in a full run. It passed alone five times, and four times against the nodes of 0.6.0.

- **Symptom.** After a restart on full disks, status reported `STREAM_UNAVAILABLE` for two minutes, with all members running. The stream had a leader within a second of the disks being freed.
- **Cause.** Only a ready leader reported `DISK_FULL`. A leader becomes ready when a follower has its whole log, and a follower with a full disk refuses the entries that it lacks.
  Migrations already allowed for that state, but status did not. In the failed run, one follower was behind the leader's first entry. That the other one lacked an entry too is inferred, because the disks were not kept.
- **Fix.** Without a leader, `ReplicatorClient` probes the members' disks as the leader would, and reports `DISK_FULL` with their names. The condition remains `STREAM_WITHOUT_LEADER`.
- **Test.** `LeaderlessFullDiskMigrationIT` creates that state on purpose, and now requires the reason. It fails without the fix, and against the nodes of 0.6.0. `DiskBudgetIT` is unchanged.
- **Cost.** One more call to each member for a status that the preferred leader does not answer as the leader.
- **Not fixed.** Such a stream still has no leader, so clients that connect get 503 until a disk has room. `DiskBudgetIT` now accepts that state after its restart, because it checks only the reason.

No tester has tried this fix. The same test has also shown [another wrong reason](bug-full-storage-reported-as-lag.md).
