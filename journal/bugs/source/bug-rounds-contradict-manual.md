# Rounds assumed more than MongoDB's manual says

- **Found by** a review by a model. No run showed a wrong result.

| Fault | Fix | Test |
|---|---|---|
| The list of source shards was a linearizable read of all documents. The manual guarantees that only for a filter that identifies one | A linearizable read of one `_id`, and then a majority read after its `operationTime`. The config server writes its no-op also if nothing matches | `ShardedSourceIT.readsShardListAfterLinearizableReadOfOneDocument` |
| The limit of 4,096 transactions counted each coordinator and participant, so about 1,400 commits on two source shards failed every listing | It counts distinct transactions | `ShardRoundsTest` failed when operations were counted |
| A snapshot read waits for a prepared transaction, and its timeout reopened the cursor | See [the lookups](bug-bulk-insert-stalls-lookups.md) | `ShardedEventReaderTest` failed without the retry |

- **Cost.** One more read of the config server in each round, beside the no-ops.
- **Unchanged.** A scan waits for a prepared transaction in its range, with its growing timeout, and the cursor delivers no event behind a waiting lookup. Their results depend on that transaction's outcome.
