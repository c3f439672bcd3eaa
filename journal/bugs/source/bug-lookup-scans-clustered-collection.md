# The lookup of duplicate IDs scans a clustered collection (open)

- **Found by** an independent model tester.
- **Symptom.** On a sharded source, 50 inserts with random IDs made the shards examine 1.3 million documents of a clustered collection of 300,000, whose shard key was not `_id`. With 2 million documents, confirmations took up to 2 s.
- **Cause.** Such a collection has no index of `_id`, and MongoDB answers `$in` with one scan from the lowest to the highest value.

| Filter for 50; 2,000 random IDs among 30,000 | Documents examined on 7.0 | On 8.0 |
|---|---|---|
| `$in` | 28,120; 29,986, in 53 ms | 28,445; 29,976 |
| `$or` of one-value ranges | All; all, in 14 s | 100; 4,000, but all with the descending sort that [bulk inserts](bug-bulk-insert-stalls-lookups.md) need |

- **Not built.** One command for each ID is bounded on both versions, but is far slower than `$in` for the ascending IDs of a bulk insert. Either form also needs the collection's options, which `config.collections` lacks.
- **Test.** `ShardedSourceIT.looksUpInsertedIdsWithoutScanningClusteredCollection` is expected to fail.
