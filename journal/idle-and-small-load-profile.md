# Where the cores go at a small load

A profile that precedes the work on fixed costs. It is of commit 21d6a73c, which has no rounds yet. The machine was overloaded, so rely on the counts and shares, not on the cores. Each figure is one run.

| | Five idle nodes, twelve rule sets | `peak.yaml --scale-down --scale 0.03` |
|---|---|---|
| Cores without the compiler | 0.89 | 2.35 |
| Threads | 1,032 | 1,258 |
| Wake-ups a second | 8,900 | 15,000 |
| Messages a second | 3,100 | 5,500 |
| `feed.getState` | 588 | 577 |
| `raft.heartbeat` | 541 | 192 |
| `feed.push` | 483 | 545 |
| `ingest.awaitHead` | 198 | 633 |
| `replicator.probeMember` | 192 | 214 |
| `feed.reportFlush` | 188 | 279 |
| `ingest.readEvents` | 120 | 1,125 |
| `raft.append` | 71 | 881 |

Under that load, the RPC loops had 20% of the samples, the leaders' fetch and source threads 19%, ingest 12%, Ratis 11%, storage with RocksDB 11% and gateways 7%. Commands to the source had 10%, which lie in the second and third.
No single task outside the data path had more than 3%, so removing one timer at a time gains little.

Two conclusions from reading the code:

- Batching `feed.getState` for each peer does not help a large cluster, where a peer is a member of one stream. The reply to `feed.readPartitions` could say whether its member is current, so that a storage node probes only after a reply that says otherwise.
- Sharing `ingest.awaitHead` within a node has the same limit. The spools already exchange their heads, so a read's reply could name a reader that is ahead. A stream then needs to ask only when its spool is silent.
