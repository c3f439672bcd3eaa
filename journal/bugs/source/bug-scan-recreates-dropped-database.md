# A scan recreated a dropped database on a sharded source

Found by an independent model tester.

**Symptom.** After `dropDatabase`, `config.databases` had the database again, so `addShard` refused a replica set with a database of that name.

**Cause.** On MongoDB 7.0, mongos creates the database of a `listIndexes`, which a scan sends to choose its filter. We sent the adapter's other reads and `collMod` to an absent database too, and none created it.

**Fix.** On a sharded source, `ScanIndexes` first checks with `listCollections` that the collection exists.

**Test.** `ShardedSourceIT.scansCollectionOfAbsentDatabaseWithoutCreatingIt`.

**Cost.** One more command a minute for each scanned collection.

**Limit.** A drop that completes between the two commands still has that effect. `source.database` is always recreated, because it holds the sentinel.
