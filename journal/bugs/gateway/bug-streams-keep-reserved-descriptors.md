# A deployment left a full gateway without sockets or files

- **Found by** an independent model tester.
- **Symptom.** On a node whose file descriptors limited its clients, a deployment with four stream shards made the node close every checkpoint request and probe. One with 32 shards stopped it with "Too many open files", and three equally full nodes stopped together.
- **Cause.** New shards lowered the socket limit, but the admitted streams stayed. They alone then exceeded the limit, and held the descriptors that were reserved for the databases.
- **Fix.** `ConnectionRegistry` asks the newest streams above the new limit to reconnect, within 10 s, and closes them 2 s later. Meanwhile they do not count against the share of requests and probes. The same happens when a node gains members or the storage role.
- **Tests.** `ConnectionRegistryTest.closesNewestStreamsWhenDatabasesNeedTheirDescriptors` and `acceptsRequestsWhileExcessStreamsAreStillOpen`. The first failed without the closing, and the second while the excess streams counted.
- **Cost.** Those clients need another node. The reserve assumes 128 files for each database, also of a shard of which a storage node has no partition.
- **Limit.** The databases do not wait for the streams to close. The 1,024 descriptors of the fixed reserve must cover those seconds, and an empty shard takes about 21.
