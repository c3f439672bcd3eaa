# Memory with many streams, large streams and large buckets

All runs used virtual machines of 8 cores and JDK 17. Each figure is one run.

## The heap

Twelve catch-ups on one node with a 512 MB heap ended in an OutOfMemoryError, with 387 MB of byte arrays live. Each stream
could hold 24 MB of Raft segments, 8 MB of feed cache, two feed batches of 8 MB and a source reply of 4,096 events.

These are now shares of node-wide budgets (service/replicator/README.md). Ratis fixes a segment's size when a log opens, so that
share grows with the logarithm of the stream count, down to segments of 512 KB. The same run then had no full collection,
and its snapshot went from 35 to 67 MB/s. `BoundedMemoryIT` runs out of memory on the old code.

## Native memory

Resident memory far exceeded heap plus cache. Trimming returned the excess, so it was memory that glibc kept after RocksDB
had freed it.

| Resident MB | Heap and cache | Default | `MALLOC_ARENA_MAX=4` | Trim every 5 s |
|---|---|---|---|---|
| Twelve streams, highest at the end of a phase | 805 | 1,549 | 1,214 | 1,181 |
| One stream, highest in a re-snapshot | 1,400 | 2,815 (20 million documents) | 1,996 (8 million) | 1,803 (8 million) |

A trim took 3 to 61 ms and locks one arena at a time, so `bin/jvm.options` trims every 30 s. The twelve streams then reached 1,365 MB.

## 20 million documents

`workloads/large-stream.yaml`: 400-byte documents, 2,000 writes/s and 10,000 checked tablets, or a tenth of each. Three
nodes ran on their own machines with a 1 GB heap and a 512 MB cache, and another process held 26 GB of each machine, which
left 2.5 to 4.4 GB of page cache. Neither run had a violation.

| | 2 million | 20 million |
|---|---|---|
| Disk per node | 0.7 GB | 7.2 GB |
| Snapshot | 25.6 s, 12.8 µs each | 195.5 s, 9.8 µs each |
| Re-snapshot under load | 14.0 s, 7.0 µs each | 147 s, 7.4 µs each |
| Peak resident memory of the three nodes | 1.57, 1.21, 1.11 GB | 2.47, 1.99, 1.91 GB |
| Confirmation p99 before the re-snapshot | 41 ms | 47 ms |

The smaller run does not fill the cache. One node in `ReplicationBenchmark`, with all files in the page cache, took 6.4 and
5.7 µs per document for the snapshot (27.5 and 32.1 µs of CPU) and 3.9 and 2.5 µs for the re-snapshot. `verify` found no
difference in 20 million rows, in about nine minutes.

**Extrapolated, not measured:** one stream of 2 TB in 1 KB documents would take 4.2 hours at one node's 133 MB/s, and 5.4
hours at the three machines' rate per document, if their links carried it. Compaction's share grows with the size.

A re-snapshot makes tablets download no row again: they received 118,969 row operations with it, and the same number
with the same seed without it.

## Large buckets

`workloads/huge-buckets.yaml`, on the same three machines, had no violation. The nodes' total resident memory stayed between
3.6 and 4.3 GB throughout.

| Period | Other tablets' confirmations, mean of each 10 s | p99 |
|---|---|---|
| Neither | 20 to 22 ms | 36 ms |
| A bucket of all 5,000 tablets changes twice a second, from here on | 25 to 34 ms | 87 ms in the first 30 s |
| Two clients on another machine download 5 million rows (1.45 GB each, 22 to 31 s), three times | 27 to 34 ms | Not computed |
| Two tablets of the generator download them | 35 to 43 ms | 195 to 297 ms |

The downloads delay only tablets that share the downloader's machine, so the workload misses its limit of 100 ms with one
generator machine. The shared bucket does delay confirmations. Each change sends 8 MB to that one machine, and the service's
part of the delay was not separated from the generator's.
