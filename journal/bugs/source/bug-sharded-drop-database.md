# `dropDatabase` on a sharded source emptied the clients without `SOURCE_EMPTY`

- **Found by** an independent model tester.
- **Symptom.** With 60 further sharded collections, a tablet lost all its rows, and status had no condition.
- **Cause.** MongoDB drops the sharded collections one at a time, and the unsharded `_sentinel_sync` last, here up to 22 s later. The stream had published the drop by then, so it had no rows left to compare.
- **Fix.** After each listing of a sharded source, the adapter asks `$currentOp` for a `DropDatabaseCoordinator` of `source.database`, and fails the listing if there is one. A stream publishes a drop only after a poll, so it waits until the sentinel is gone. No timer is involved.
- **Rejected.** Asking only when a named collection is missing: an application's insert can create it again during the drop. Waiting while the listing keeps shrinking: one drop can wait a minute for a transaction's lock.
- **Test.** `ShardedSourceIT.listsNoCollectionsWhileDatabaseIsBeingDropped` blocks the second drop with an open transaction. It failed without the fix.
- **Cost.** One `$currentOp` on all source shards for each poll, so a poll now fails while any of them is unavailable, when checkpoints wait anyway.
- **Limit.** A new primary of the coordinating source shard lists the coordinator only once it has resumed it. A script that drops collections one by one is replicated as before.
