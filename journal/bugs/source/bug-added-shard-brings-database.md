# A database that `addShard` brought was missing from answered checkpoints

- **Found by** an independent model tester.
- **Symptom.** The rules named `erp.parts`, which did not exist. `addShard` added a replica set that had it. Answers had none of its documents until a background scan ended, and status was healthy.
- **Cause.** On MongoDB, a stream assumes that every document of a new collection has an event. Those of an imported database have none, and an open cursor crossed the change of the source shards silently.
- **Fix.** Before the first bump whose round lists a new source shard, the cursor delivers a discontinuity for each selected collection of a database that `listDatabases` shows on it. Every request after `addShard` is answered by that bump or a later one.
  A database is exempt if one of those collections was sharded before the addition, because the balancer can already have moved its chunks. A cursor that was not open at the change re-snapshots, as before.
- **Rejected.** A scan of all other databases at each addition stops confirmations for a routine operation. `config.databases` would be exact, but the documented role cannot read it.
- **Test.** `ShardedSourceIT.requestsScanOfCollectionsThatNewShardBrings` failed without the fix.
- **Cost.** A few queries for each added source shard, only if the rules read another database. No format changes. A reader of release 0.6 delivers no such event.
- **Limit.** A checkpoint whose round preceded `addShard` by milliseconds can still show a later write without those documents. It answers no request that followed `addShard`.
