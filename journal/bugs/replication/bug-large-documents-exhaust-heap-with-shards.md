# Large documents ended nodes with several stream shards

- **Found by** an independent model tester.
- **Symptom.** With 8 shards and a heap of 512 MiB, 16 inserts of 10 MB with 12 readers each ended the node with `OutOfMemoryError`, and again at each restart.
  So did the first snapshot of such documents with 32 shards.
- **Cause.** Every stage admitted one item of any size for each shard, and all shards receive a document at the same time. Heap dumps at the failure, in MB:

  | Holder | 1 node, 8 shards | 3 nodes, 16 shards |
  |---|---|---|
  | Documents in the leaders' cursors, read-ahead and slices, up to three for each shard | 170 | 90 to 110 |
  | Ratis's cache and write queue, where a view of one fragment kept its whole entry | 76 | 96 to 110 |
  | Evaluation and encoding | 55 | 60 to 80 |
  | Decoding of spool blocks | 22 | 7 to 15 |
  | Recent entries of feeds | 7 | 15 to 30 |
  | Storage's batches and packs | 37 | 0 to 7 |

- **Fix.** [One budget for each stage and node](../../replication/oversized-items.md).
- **Tests.** `LargeDocumentIT`, `ByteBudgetTest` and `FeedTest.readsOversizedBatchOnlyWithReservationAndReleasesIt`. With 16 shards on three nodes, about 145 MB remain after a
  full collection, and the same load passes with 320 MiB.
- **Cost.** An oversized event or batch takes one more round trip, and its spool block or log entry is read twice. A node with 512 MiB evaluates two documents of 10 MB at a time.
  A scan evaluates a document with rows of 1 MiB or more once more for each shard that fetches it. The leader copies each log entry above 500 kB once more.
  Three RPC methods have new versions at feature level 7.
- **What remains.** A stream's own cursor, and any cursor below level 7, reads an event before its size is known. A read of pages from storage, and the gateways' feeds, still admit
  one row for each shard.
