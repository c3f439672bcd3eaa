# One doubtful document stopped all confirmations for the scan of its collection

Found by a review by a model.

**Symptom.** On a sharded MongoDB, an application deleted an `_id` and inserted it under another shard key, or changed the shard key of a document in the transaction that inserted it. No edit was confirmed until it stopped.
One update without a post-image, one row that the scrubber found, or the delete of a duplicate `_id` also cost a whole scan. So did, on DocumentDB, a delete from a short-lived queue, or a dual write after a swap of collections.

**Cause.** The cursor and the scrubber knew the key, but reported only the collection, and each report restarted the scan.

**Fix.** They report the key, and the stream [reads only that document](../../replication/key-repair.md).

Three nodes and two source shards on one overloaded machine, with 50,000 documents and 20 such writes a second for 20 s; one run each:

| Writes | Confirmations before | Longest before | Confirmations after | Median and longest after |
|---|---|---|---|---|
| Insert and change the shard key in one transaction | 1 | 25.4 s | 21 | 0.9 s, 1.6 s |
| Delete, then insert by another client | 1 | 23.6 s | 35 | 0.5 s, 0.9 s |
| Insert under the new key, then delete | 1 | 24.5 s | 21 | 0.9 s, 1.6 s |

With plain inserts instead, the median was 0.3 s. At about 80 such writes a second it was 1.4 s for the first row and 2.0 s for the last, whose overlapping duplicates also caused a brief `KEY_REPAIR_PENDING`.

**Tests.** `KeyRepairTest`, `ChangeEventParserTest`, `RandomSimulationTest.keepsPromisesWhileKeysAreRepaired`, `ScrubberTest.repairsOneDocumentInEachPassAndRescansCollectionAtSecond` and `ScrubberIT`.
Ten tests of `KeyRepairTest` fail if every mark rescans its collection.

**Cost.** One read of the source for each mark, which the shards of a stream can share. A confirmation waits for the reads of the marks before it. As in a scan, a repair can merge several writes of its document into one operation.
