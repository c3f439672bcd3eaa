# Reordered rules kept the previous version of a row

- **Found by** an independent model tester.
- **Symptom.** Two buckets gave one row different columns, and a change in place only swapped their rules. Clients showed the version of the formerly later rule until the next write.
- **Cause.** `PlanDifference` compared the order of queries within one bucket only, so the collection was not scanned.
- **Fix.** It also compares the order of each table's projections across buckets. The scan then [resends all versions](bug-change-in-place-reorders-row-versions.md).
- **Test.** `PlanDifferenceTest.scansCollectionIfOrderDecidesWhichBucketHasTheLatestVersion` failed without the fix. `scansNothingForAnyOrderOfStreamsAndQueries` required
  the wrong behavior for two queries of one table, which now have the same columns.
- **Cost.** Such a reordering scans the collection, or migrates if it is large.
