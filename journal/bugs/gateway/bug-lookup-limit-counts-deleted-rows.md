# The limit on a lookup's rows counted deleted rows

- **Found by** an independent model tester, with a lookup that shrank from 101,000 to 90,000 rows.
- **Symptom.** Its user was still refused with `BUCKET_RESOLUTION_FAILED`.
- **Cause.** `LookupRows` applied the limit in the middle of the bucket's history, before the REMOVEs.
- **Fix.** The limit applies to the rows at the checkpoint. The replay may hold twice as many; beyond that a permanent flag keeps the truncated rows from being used.
- **Test.** `LookupRowsTest.appliesLimitOnlyToTheRowsThatRemain` failed without the fix.
- **Cost.** Up to twice the memory for one lookup. A lookup that had over 200,000 rows is refused until storage sweeps it.
