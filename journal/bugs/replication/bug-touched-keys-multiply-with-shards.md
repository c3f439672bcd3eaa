# Each scanning shard could remember 200,000 keys, whatever the heap

- **Found by** an independent model tester, by reading. No node was seen to fail.
- **Symptom.** A scan remembers the keys that change while its chunk is read. 32 shards on one node could hold 830 MB of them.
- **Cause.** `ChunkScheduler.MIN_TOUCHED_KEY_LIMIT` applied to each shard, and every shard receives every key.
- **Fix.** The shards that take a snapshot on a node divide 1/16 of its heap, and that share caps the minimum.
- **Test.** `TouchedKeyLimitTest`, in the case with 1 MiB.
- **Cost.** With less than 400 MiB of heap for each such shard, a chunk is read again after fewer changes: 8,000 with 32 shards and 512 MiB.
