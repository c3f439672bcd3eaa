# The key filters of many stream shards filled the heap

Found by an independent model tester.

**Symptom.** One node with two rule sets of 64 shards and 25 collections hung in garbage collection, with 2,161 Bloom filters on its heap. A larger heap would not have helped.

**Cause.** Each document index took 1% of the heap for its filters and its write buffer. The node's budget assumed eight indexes, and nothing enforced that.

**Fix.** `IndexBudget` holds the node's 8%. A filter reserves its bits there before it is built, and an index without a filter reads RocksDB instead. Write buffers follow an equal share.
Dividing the filters' limit by the number of indexes, as for the location cache, was rejected: a filter cannot shrink when further shards arrive, so 128 shards could still reach about 30%.

**Test.** `KeyFilterTest.buildsNoFilterBeyondBudgetOfNodeUntilAnotherIndexCloses`. It failed, with 20 filters, when the pool had no limit.

**Cost.** None up to eight indexes on a node. Beyond that, write batches are smaller, and an index that finds the pool empty pays a RocksDB read for each event of a document outside its rules. Neither was measured.
