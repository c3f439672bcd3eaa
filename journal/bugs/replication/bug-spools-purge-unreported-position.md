# Spools purge the events of a position that no leader has reported

- **Found by** `SpoolCoverageTest` in the simulation, during the fix of [another bug](bug-spool-copies-ignore-collections.md). It was not run on real processes.
- **Symptom.** A stream's leader crashes just after its first snapshot. If no leader follows within the source's retention, the stream can re-snapshot. No spool reports a single copy.
- **Cause.** A stream without a position reports that it needs no events, and reports its first position only in the next period.
- **Fix.** That report expires after 10 s, before the spool can delete a segment that has grown since. The stream may then need every event, as after a restart of the spool.
  A further report at the commit would not suffice, because the leader can crash before it sends that.
- **Tests.** `SpoolCoverageTest.reportsSingleCopyIfLeaderCrashesBeforeReportingItsFirstPosition` and `resumesAfterRetentionIfLeaderCrashesBeforeReportingItsFirstPosition` failed without the fix.
- **Cost.** While a stream that is retired or has no position lacks a leader, the spools keep events for it, up to their limit.
