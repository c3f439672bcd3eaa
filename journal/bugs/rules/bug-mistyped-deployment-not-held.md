# Three kinds of mistyped deployment were not held

- **Found by** an independent model tester.
- **Symptom.** Clients lost their rows after a typo in one of two lookups of a collection, in a minority's query that shared buckets with the majority's, or in the query
  of a table beyond the first 32 KiB of its bucket.
- **Cause.** Each check compared a proxy: lookups by collection, users by bucket prefix, and only the tables that it had read.
- **Fix.** Lookups are also counted by prefix, and changed ones are paired by size. A second tester broke the first pairing, smallest with smallest,
  with a removed empty lookup and with a small new one. Users are grouped by grant. A table that can be in the unread part of a bucket
  counts as lost if the user has none of it in the new version. Reading on instead would cost up to the whole slices of 200 users.
- **Tests.** `RowLossesTest.reportsEmptiedLookupBesideAnotherOfItsCollection`, `UserLossesTest.reportsLossOfMinorityWhoseQuerySharesBuckets` and
  `reportsLossOfTableBeyondTheRowsThatWereRead` failed without the fix.
- **Cost.** A needless hold if a table of which most users have no row moves out of a large bucket. Single lookups are not compared while an earlier release leads either stream.
