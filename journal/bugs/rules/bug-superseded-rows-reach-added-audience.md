# An added audience downloaded rows that earlier rules selected

Found by an independent model tester.

**Symptom.** A change in place removed 20 confidential rows of 3,000, and an audience was added 100 s later. Its first download had all 20 as PUTs, and their REMOVEs in a later page.

**Cause.** A page omitted only what its own 2,048 entries superseded, and a bucket was swept only once a fifth of it had changed, or after `resume_window`.

**Fix.** A page also searches the next 32,768 unswept entries, and a bucket that has that many is swept as soon as the horizon allows.

**Tests.** `BucketStoreTest.newClientSkipsVersionsThatALaterPageSupersedes` and `sweepsBucketWhoseUnsweptEntriesExceedThePageLookahead`.

**Cost.** Each page but the last reads up to 1.3 MB more of the index. A bucket above 163,840 rows is swept more often. Neither was measured.

**Second fix.** That left the REMOVEs, with the IDs of the removed rows, and until a compaction the PUTs of a change of more than 32,768 rows or of a resume without a marker.
A bucket's history cannot be hidden from a client that may read the bucket. So a stream that was changed in place never accepts further tokens: such a deployment
builds a new stream, and the old one keeps its policy (`RuleSetState.exposesEarlierRows`).

`InPlaceCommandTest.opensNo*`, `migratesChangedStreamToRemoveARequiredClaimButNotToAddOne` and `refusesConfirmationThatOpensChangedStreamToAFurtherAudience` failed without it.

It costs a migration, even if the change in place removed no row, because the metadata no longer has the earlier rules. The added audience gets 401 until its user has moved.
Below feature level 5 the deployment is refused.

**What that left.** A new client of an audience for which the earlier rules were deployed could still download their rows in those cases, and so could a user whom the new rules granted the bucket.
An unbounded search was rejected by reading: a page's time would grow with its bucket, and a read has 5 s.

**Final fix.** A bucket that loses rows [gets a new name](../../rules/bucket-names.md). That replaced `exposesEarlierRows` and its migration. The expected failure
`newClientSkipsVersionsThatAreSupersededBeyondThePageLookahead` became `sendsNoHistoryBelowResumeFloorBeforeTheSweep`: above the floor, such a row is now history of the same queries.
