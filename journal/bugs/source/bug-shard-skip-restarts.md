# A source shard's skip of unreplicated writes was restarted, and a long one never ended

- **Found by** an independent model tester.
- **Symptom.** After an outage, a skip of 52 s was not over after 103 s and 12 starts. One of over 5 minutes never ended.
- **Cause.** Mongos answers with empty batches and an unchanged token while a source shard skips. Only a replica set's skip was monitored, so the cursor was closed as silent.
- **Fix.** After 500 ms without an advance, `ShardSkipMonitor` lists the source shards' long `getMore` commands of the cursor's session. A changed number of yields is an advance.
- **Test.** `ShardedSourceIT.reportsAdvanceWhileShardSkipsWrites` failed without the fix.
- **Cost.** Up to two `$currentOp` a second for each idle cursor.
- **Limit.** The listing does not reach a dedicated config server, and can reach another secondary than the cursor's.
