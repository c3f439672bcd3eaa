# Snapshot and catch-up throughput

## Method

`ReplicationBenchmark` starts a one-node simulator and a local cluster, snapshots seeded 1 KB documents, then holds the
cursor, updates uniformly drawn documents and releases it. A phase ends when the log has committed it; storage may still be
behind. It checks the number of operations, not their content. CPU is that of all service processes, storage and JIT included.

```sh
mvn -DskipTests package
java -cp 'cli/target/lib/*:cli/target/test-classes' io.sentinelsync.cli.replication.ReplicationBenchmark \
  --directory /tmp/replication --documents 2000000 --updates 1000000 --takeovers 3
```

## First figures

Three nodes with 2 GB heaps, JDK 17, one disk, 0.7 to 1 million documents. The 32-core machine had a load average of 110 to
150 from other work, so these say little about the targets of 110 MB/s and 160,000 updates/s.

| Phase | Every run | CPU per document, three copies |
|---|---|---|
| Snapshot | 35, 27, 21 MB/s | 137 to 190 µs |
| Catch-up | 24, 27, 20, 24, 22 thousand updates/s | 202 to 252 µs |
| Re-snapshot with no difference | 77, 75, 67 MB/s | 34 to 46 µs |
| SIGKILL of the leader to the next checkpoint | 0.96, 1.10, 1.03 s | |
| The same, seconds after another member restarted | 4.2, 3.4 s | |

CPU seconds by thread in one run of 1 million documents, 1 million updates and a re-snapshot:

| Threads | Leader | Follower |
|---|---|---|
| RocksDB flush and compaction, storage and index together | 50 | 58 |
| JIT compiler | 41 | 25 |
| Sequencing (serial) | 22 | |
| Fetch, scan and evaluation | 25 | |
| Garbage collection | 22 | 1 |
| Raft log and apply | 16 | 15 |
| Storage apply | 14 | 13 |
| RPC | 14 | 12 |

Sequencing was the largest serial stage and makes one random index read per change, so batches of 256 events or more now
read the index in parallel. Feeds also get an entry before its index write. Neither gain has been measured, and neither has
an index of 20 million documents.

## Twelve streams on one node

With a 512 MB heap, twelve concurrent snapshots of 1.2 million documents in all finished at 75 MB/s, with about 350 MB live.
Twelve concurrent catch-ups then ended in an OutOfMemoryError. The heap was not inspected. By the limits in the code, each
stream can hold 24 MB of Raft segments, 8 MB of feed cache, a feed batch of 8 MB and a source reply of 4,096 events, none of
which `memory_bytes` covers. They should be shares of one budget per node.

## Not tried

- A byte limit on `getMore`, derived from the stream's share and the recent document size, and fetching the next batch while
  the previous one is parsed.
- Compressing entries. It matters where one TCP flow carries 65 MB/s, which caps a stream near 55,000 changes/s.
- Writing the index on its own thread, and sorting each batch by key.
- Encoding and appending entries outside the sequencing lock; they were about half of a chunk's merge.
- `IndexOverlay.readPage` visits every uncommitted change and was about 40% of a merge. Only changes from events matter there.
- A Bloom filter on the heap for documents outside the rules, which now cost one evaluation and one RocksDB `get`.
- Fewer entries at peak: `MAX_PIPELINED_CHECKPOINTS` of 1 or 2 instead of 3 trades latency for CPU.
