# A mistyped claim was not held if a bucket's first page had no row

Found by an independent model tester, in the omission of rows that a later page supersedes. No release had it.

**Symptom.** The oldest 2,100 of a bucket's 12,000 rows were updated. A deployment with a mistyped claim then passed, and the client lost that bucket.

**Cause.** The check sampled only the first page, which had nothing but a MOVE.

**Fix.** It samples the first page that has a row. The other readers of pages already read to the end.

**Test.** `StoredBucketContentsTest`.

**Cost.** One more read for each such page.
