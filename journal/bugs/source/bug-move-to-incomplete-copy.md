# A move to an incomplete copy removed most rows without a hold

Found by an independent model tester.

**Symptom.** `cluster move-source` went to a copy that lacked three of four equally large collections. No stream reported `SOURCE_EMPTY`, and a client kept 100 of its 400 rows.

**Cause.** The first check compared the largest table with the sum of all collections, so one surviving collection passed it. The second check looks for collections that have disappeared since the first,
whose list came from the copy.

**Fix.** The first check also holds the repair if a table has rows and the source has no collection that can fill it. That needs no threshold, and also covers another database beside a wildcard.

**Tests.** `DataLossGuardTest.holdsRepairIfCollectionOfSmallTableIsAlreadyMissing` failed without the fix. `EmptySourceCheckTest.listsOnlyTablesThatHaveRowsAndNoCollection` checks aliases and wildcards.

**Cost.** A second estimate of each stream's rows before a repair. A restore to a time before a replicated collection existed now needs `cluster confirm-resnapshot`.

## Empty collections

A second model tester let the three collections exist without documents, as after a restore of only the indexes, and lost the same rows. The first check now counts the documents of each table's collections,
and holds if the tables together would lose most rows. One emptied table does not suffice, because a queue can be empty at any time. `EmptySourceCheckTest.listsEmptiedTableOnlyIfMostRowsWouldBeLost` failed without that.
It costs a count of up to 10,000 documents for each table.
