# A stream's own backlog kept it in `DISK_FULL`

R is the disk reserve, and A is the free space plus the spool's files. The figures are for an `ingest.disk_percent` of up to 50.

- **Found by** an independent model tester.
- **Symptom.** On three disks with 135 MiB free and a reserve of 96 MiB, a paused stream collected 41 MiB in the spools. After `stream resume` it stayed
  `stalled` with `DISK_FULL`. With `ingest.disk_percent: 80`, that happened on disks that had been a third free.
- **Cause.** The spool's limit excluded R/2, but streams stall below R and resume at 1.25 R. Only consuming the backlog would have freed that space.
- **Fix.** The limit is also at most A - 1.25 R, or the spool's share of R/2 (R/4) if that is more. So it is unchanged for A ≤ R, where other files
  cause the stall, and for A ≥ 2 R, and it never falls when space is freed. `doctor` ignored the reserve, and now estimates the same limit.
- **Test.** `IngestSettingsTest.fullSpoolLeavesReserveFree` and `purgeEndsStallAfterSpoolHasExceededItsLimit` failed without the fix.
- **Cost.** For A between R and 2 R, the limit is lower by up to R/4. With `ingest.disk_percent: 90`, it is lower by up to 0.63 R below 8 R.
  `SPOOL_FULL` comes that much earlier, and the stream then re-snapshots unless the source still has its position.
- **Still open.** For A between R and 1.25 R, a backlog can cause the stall. Up to 1.5 R, it can prolong one that other files or a burst between two purges began.
  With `ingest.disk_percent: 90`, those bounds are 1.45 R and 1.7 R. Freeing space ends the stall, as its message says.
  `fullSpoolLeavesReserveFreeOnDiskThatIsAlmostLow` is expected to fail. A limit of 0 at A = R would prevent it, but was rejected: every stream that other
  files stall would lose its events, and would re-snapshot if the stall outlasted the source's retention.
