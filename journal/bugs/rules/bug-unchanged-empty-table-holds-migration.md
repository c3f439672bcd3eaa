# A migration was held for a table that users never had

- **Found by** an independent model tester.
- **Symptom.** Dropping a column made a large bucket small enough to be read whole, and the migration was held for a sparse table in it.
- **Cause.** A table that could be in the unread part of the old bucket counted as lost if the new version had no row of it.
- **Fix.** Such a table is not lost if the new rules keep its conditions, its grants and all lookups.
- **Tests.** `UserLossesTest.acceptsUnchangedQueryOfEmptyTableInLargeBucket` failed without the fix.
- **Cost.** None. The needless hold remains if the deployment also changes a lookup or those conditions.
