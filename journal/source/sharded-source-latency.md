# The latency of a sharded source

The target is a confirmation p99 of at most twice a replica set's, at 3,000 writes/s. The [first runs](sharded-mongodb.md#measurements) had an overloaded machine, so they were repeated alternately on one that ran nothing else.

`workloads/full-writes.yaml --scale-down --nodes 3 --cold-data 0 --hot-data 0.2 --no-pinning --warmup 25 --duration 30 --seed 8401` ran on 32 cores against MongoDB 7.0 with authentication. The replica set had three members.
The sharded source had two source shards and a config server of three members each, and two mongos. All shared one disk. No run had a violation. The build preceded the fixes of the second independent check.

| Run | Confirmation p50 / p99, ms | Round; bump; delivery, means | Seconds that the host withheld cores |
|---|---|---|---|
| Replica set | 21 / 406 | none; 14; 6 | 171 |
| Sharded | The source failed to start | | |
| Replica set | 27 / 79 | none; 13; 5 | 286 |
| Sharded | 74 / 167 | 20; 17; 26 | 419 |
| Replica set | 19 / 41 | none; 8; 3 | 23 |
| Sharded | 70 / 141 | 20; 16; 24 | 390 |

**The target is missed.** The host was contended, but the pair with similar contention has 2.1 times the p99 and 2.7 times the median. The limit is structural: the round before the bump and the round that
releases its event are each a majority write on every source shard, so a confirmation waits for three such writes in a row instead of one. 30,000 writes/s through mongos remain unmeasured.
