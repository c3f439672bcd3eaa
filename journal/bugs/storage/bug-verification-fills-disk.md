# `verify` filled the disk

- **Found by** an independent model tester.
- **Symptom.** With 3 million rows and 250 MiB free, `verify` used all free space. The stream stalled for 12 s, and the spool discarded events.
- **Cause.** `RowMatcher` wrote its temporary database without regard to the disk reserve.
- **Fix.** After each MiB it requires as much space above the reserve as it has written, up to 512 MiB, for its flushes and compactions.
  Otherwise the verification fails and deletes its files.
- **Test.** `SourceComparisonTest.stopsBeforeRowsCanReachDiskReserve` failed without the fix.
- **Cost.** A verification that would only just have fitted fails.
