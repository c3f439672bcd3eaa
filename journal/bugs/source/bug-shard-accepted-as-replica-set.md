# A replica set that had become a shard was still replicated

- **Found by** an independent model tester.
- **Symptom.** After MongoDB's conversion to a sharded cluster, `source.uri` still named the replica set. A tablet lost the five rows that migrated, an edit of one of them was confirmed without its data, and status was healthy.
- **Cause.** `SourceDialect` accepted every server with a `setName`. The cursor of a replica set asks for migration events, so the removal of orphans arrived as deletes.
- **Fix.** `SocketInspector` already sends `hello` on each new socket to a `mongod`. It now refuses a reply that has `isImplicitDefaultMajorityWC`, which the server's source adds only with `--shardsvr`, or `configsvr`.
  A process cannot change its role, so no bump, read or cursor reaches a shard, even before `addShard`. For the same reason a rolling change of the URI cannot give one cluster both dialects.
- **Rejected.** On 7.0 and 8.0, `readWrite` may not run `shardingState`, `getCmdLineOpts` or `getParameter`, nor read `shardIdentity`. No reply to a client had `$configTime`. A check when a cursor opens would have left the bumps and scans.
- **Tests.** `SourceRequirementsIT.sendsNoCommandToMemberThatRestartsAsShard` and `ShardedSourceIT.refusesUriThatBypassesMongos` failed without the fix. The manual's conversion was run on three nodes, with a migration, an update, a delete and an insert during the refusal. The tablet ended with the source's rows.
- **Cost.** No further command. A replica set that runs with `--shardsvr` outside any sharded cluster is refused too. The field is not in MongoDB's manual, but `addShard` reads it, and the tests would show its removal.
