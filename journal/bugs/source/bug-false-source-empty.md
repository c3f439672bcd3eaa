# A crash of MongoDB caused a false `SOURCE_EMPTY`

- **Found by** an independent model tester.
- **Symptom.** After `kill -9` of `mongod`, a later deletion of the sentinel stalled every stream, although all 2,000 documents existed.
- **Cause.** `EmptySourceCheck` trusted the collection's statistics, which an unclean shutdown leaves too low or too high.
- **Fix.** It counts the first 10,000 documents of each collection, and uses the statistics only beyond them. Before it reports a loss in a larger
  collection, it counts up to the replicated number. If that count times out, the streams are held, because an operator can end a hold but not a failing check.
  A stream that was deleted during the check also counted as emptied; it is now ignored.
- **Tests.** `EmptySourceCheckTest.countsDocumentsDespiteWrongStatistics`.
- **Cost.** Up to 10,000 documents are read per collection and check. Statistics that are too high can still hide a loss that leaves 10,000 documents in a collection.
