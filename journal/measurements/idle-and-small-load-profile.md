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

## After shared spool reads

Commit 181a1966, with `peak.yaml --scale-down` on a quiet machine, 50 s after the load began. The service took 3.42 cores, with 22,500 wake-ups and 5,300 messages a second on 1,161 threads.

| Threads | Cores | What they do, as a share of the service's samples |
|---|---|---|
| RPC loops | 0.60 | Handlers 7%, `send` 4%, `epoll` 2% |
| Ratis | About 0.45 | 1,180 appends a second; not broken down |
| Ingest and the readers' cursors | 0.49 | The driver's `getMore` 7% |
| The leaders' fetch threads | 0.42 | Row compression 3.5%, index reads 3%, the protocol 4% |
| Storage and RocksDB | 0.41 | Applying 3%, compacting buckets 3% |
| The JIT compiler | 0.38 | |
| Gateways | 0.36 | Encoding and writing lines 7% |

The most frequent messages were `raft.append` (1,180), `feed.push` (740), `sentinel.reportRound` (620), `feed.getState` (580), `ingest.pollReads` (550), `replicator.getStatus` (300, for the benchmark's polls) and `feed.reportFlush` (280).
Earlier builds, with 2,500 more ingest messages a second, took 3.5 to 3.9 cores in other series. So the remaining polls are probably worth about 0.1, and **removing timers will not reach the aim of 2.0 cores.** Each of the twelve streams
commits about 50 entries a second. Fewer entries, or one log for several streams, are what is left to try.

The fan-out now runs on a shared pool, and an idle feed's timers wake no thread. That build was profiled here; its own gain was not measured.
