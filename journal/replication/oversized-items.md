# Memory for items that exceed a stream shard's share

A node divided each buffer among its stream shards, and let each exceed its share by one item. An item can have 16 MiB, so the shares bounded nothing;
[the bug](../bugs/replication/bug-large-documents-exhaust-heap-with-shards.md) has the heap dumps. The [replicator's README](../../service/replicator/README.md) lists the stages.

Only the chosen design was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Refuse a shard count that the heap cannot hold | It needs about 100 MB for each shard, and rule sets multiply the copies too |
| Share one copy among the shards | Shards that wait for different documents share nothing, and each log needs its own entry. Used where it works: spool blocks and the scan worker's documents |
| One semaphore from the fetch until storage has applied the entry | A leader would wait for nodes whose own leaders hold their semaphores, which deadlocks |
| Reserve 16 MiB for every fetch | Serializes the streams' ordinary events |
| Drop an oversized reply and read it again | Needs no new format, but the spool still encodes a copy for every shard at once |
| **The sender withholds the item and names its size; one budget for each stage** | Chosen. An ordinary event costs one comparison, and no reservation |

## Why a reservation expires

A leader's copy stays until its entry commits, which needs other nodes. Releasing the reservation at the append would let every shard keep an uncommitted copy behind a slow disk.
Holding it without limit would let one shard without a quorum stop all others. No local event distinguishes a slow commit from a stalled one, so a timeout decides. A shard that
exceeds its share reserves nothing further, so in the worst case, when all shards stall at once, each keeps one entry.

## Why an apply can wait

Leaders bound the rate of large entries, but a restart replays all logs of a node at once, and each apply joins its entry into one array. That budget is held only during one synchronous
apply, so its holders wait for no leader, follower or other budget. Entries of one Raft record, up to 500 kB, bypass it, and appends never wait.
