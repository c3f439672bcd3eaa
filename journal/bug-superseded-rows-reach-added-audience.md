# An added audience downloaded rows that earlier rules selected

Found by an independent model tester.

**Symptom.** A change in place removed 20 confidential rows of 3,000, and an audience was added 100 s later. Its first download had all 20 as PUTs, and their REMOVEs in a later page.

**Cause.** A page omitted only what its own 2,048 entries superseded, and a bucket was swept only once a fifth of it had changed, or after `resume_window`.

**Fix.** A page also searches the next 32,768 unswept entries, and a bucket that has that many is swept as soon as the horizon allows.

**Tests.** `BucketStoreTest.newClientSkipsVersionsThatALaterPageSupersedes` and `sweepsBucketWhoseUnsweptEntriesExceedThePageLookahead`.

**Cost.** Each page but the last reads up to 1.3 MB more of the index. A bucket above 163,840 rows is swept more often. Neither was measured.

**Still open.** The fix is complete only after `compaction_delay` and one compaction pass. Before that:

- A change of more than 32,768 rows of one bucket leaves some old PUTs in downloads. `newClientSkipsVersionsThatAreSupersededBeyondThePageLookahead` is expected to fail.
  An unbounded search was rejected by reading: a page's time would grow with its bucket, and a read has 5 s.
- A client that resumes without a marker gets versions that operations above the horizon supersede, so that it misses no recent write.

A later page also still has the REMOVEs, with the tables and IDs of the removed rows. A migration has none of these limits.
