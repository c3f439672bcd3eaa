# Snapshot and catch-up throughput

## Method

`ReplicationBenchmark` starts a one-node simulator and a local cluster, snapshots seeded 1 KB documents, then holds the
cursor, updates uniformly drawn documents and releases it. A phase ends when every storage copy has applied it. It checks
the number of operations after each phase, and every stored row against the source at the end unless `--no-verify` is
given, as it was in the comparisons below. CPU is that of all service processes, JIT included.

```sh
mvn -DskipTests package
java -cp 'cli/target/lib/*:cli/target/test-classes' io.sentinelsync.cli.replication.ReplicationBenchmark \
  --directory /tmp/replication --nodes 1 --documents 2000000 --updates 800000 --rounds 2
```

Unless stated, one node with a 2 GB heap and the simulator share a virtual machine of 8 cores. These machines take 4.6 s
per GB to touch memory for the first time, so a script touched it before each run. The same build varied by 20% and
more between runs; it once reached 145,000 updates/s with 1.5 million documents, and minutes later 70,000 with 2 million.

## First figures

Three nodes with 2 GB heaps, JDK 17, one disk, timed to the log's commit, 0.7 to 1 million documents. The 32-core machine had a load average of 110 to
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

## Changes

Each row compares runs on the same machines. Rates are thousands of updates per second.

| Change | Before | After | Kept |
|---|---|---|---|
| Read the index during evaluation, outside the sequencing lock | 84, 70 | 78, 93 | Yes, although the gain is within the noise |
| `LocationCache`: no index read for an update that moves no row | 58 to 72 µs; 84 to 91 | 37 to 53 µs; 95 to 124 | Yes |
| The simulator prepares a lagging cursor's pages in parallel | 104, 124 | 115, 97, 103 | Yes: its cursor thread fell from 52% to 11% busy, but the service was as slow |
| Queues of 8 MB for evaluation and 12 MB for appends, instead of 64 and 32 | 109, 116 | 112, 134 | The first only |
| 8 and 16 MB, index changes sorted by the leader, one buffer for packs | 96, 107, 113, 125 | 103, 124, 143, 123 | Yes, but for the 16 MB |
| Storage builds sorted tails on a second thread | 124 to 136; 103 to 107 | 128 to 138; 107 to 134 | Yes |
| Entries and feed batches of 500 KB | 97 | 76, 90 | No |
| RocksDB's HyperClockCache | 92 | 89, 89 | No |
| G1 regions of 16 MB | 148, 134 | 156, 127 | No |

The append limit returned to 32 MB after three nodes on a quiet 32-core machine snapshotted at 84 MB/s with 16 MB, and an
earlier build at 108. Those are single runs, and pairs on a busy machine were inconclusive (78 and 71, 56 and 66).

An index read was the largest item: 16 µs, mostly in filters and indexes, with every block cached. RocksDB's options
change little. In a microbenchmark a read took 17 µs; 14 to 15 with `multiGet` or HyperClockCache; 16 with pinned level-0
filters; 12 with unpartitioned filters, which a large index cannot keep cached. A write took 4.2 µs; 3.3 sorted; 2.6 with
an 8 MB memtable, which slowed reads by a fifth. Huge pages for malloc changed neither.

`LocationCache` holds up to 8 million documents and starts empty in each term, so the benchmark is its best case: the
snapshot fills it. With 20 million documents and uniform updates it mostly misses, and catch-up was 30% slower.

## Result and limits

| Setup | Snapshot, MB/s | Catch-up, thousands/s |
|---|---|---|
| One node, three verified runs | 134, 133, 140 | 118, 135, 142, 133, 137, 125 |
| The same on a slower machine, one commit earlier | 112, 117, 96 | 134, 103, 109, 104 |
| Three nodes on a quiet 32-core machine, one run, one commit earlier | 84 | 131, 136 |

Catch-up misses its target of 160,000/s, which allows 6.25 µs in each serial stage. Before the last change the storage thread
was about 90% busy, Raft's apply thread 70%, three quarters of that in the index's skip list, and sequencing 60%. An update costs
about 36 µs and the simulator 8 more, so the machine's 8 cores would allow 180,000/s. A snapshot costs 36 and 11 µs, which
allows 170 MB/s. The disk is not the limit: it writes 330 MB/s with a sync every 500 KB, and 1.8 GB/s without.

## Twelve snapshots on small nodes

Nodes with 2 cores are bound by CPU, at 140 to 190 µs per document over three copies. The profile is flat: JIT 20%, flushes
14%, Raft's writer 10%, RPC 9%. Streams also showed `stalled`, while leaders received no response for 0.6 s and stepped
down. A flight recording showed collector pauses of up to 230 ms, and I/O threads that waited up to 180 ms for Ratis's locks.

Now half as many streams as a node has threads scan at once, in turns of 2 s. Three nodes, 1.8 million documents:

| | Seconds | Leaders that stepped down | Stall events |
|---|---|---|---|
| All at once | 47, 51, 56, 64 | 2, 4, 5, 8 | 0, 2, 0, 3 |
| In turns | 50, 50, 50, 58 | 0, 0, 1, 7 | 0, 0, 0, 0 |
| In turns, final build; the last run cost 50% more CPU per document | 57, 50, 85 | 0, 0, 9 | 0, 0, 0 |

A leader also handed over during a snapshot because its busy disk looked faulty. It now does so only if the disk stops.

## Storage behind a snapshot

See [storage-lag.md](../storage/storage-lag.md).

## Not tried

- Reading closed segments through a cache of our own, and pausing scans by storage's applied position.
- Fewer rewrites of snapshot payloads. Their compaction took 10 of 32 µs per document at 20 million documents.
- Writing one entry's index changes on several threads. A flush could then persist a part of the entry.
- Encoding and appending entries outside the sequencing lock.
