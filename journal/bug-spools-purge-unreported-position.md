# Spools purge the events of a position that no leader has reported

- **Found by** `SpoolCoverageTest` in the simulation, during the fix of [another bug](bug-spool-copies-ignore-collections.md). It was not run on real processes.
- **Symptom.** A stream's leader crashes just after its first snapshot. If no leader follows within the source's retention, the stream can re-snapshot. No spool reports a single copy.
- **Cause.** A stream without a position reports that it needs no events, and reports its first position only in the next period.
- **Fix.** None has been tried.
- **Test.** `SpoolCoverageTest.reportsSingleCopyIfLeaderCrashesBeforeReportingItsFirstPosition` is expected to fail.
