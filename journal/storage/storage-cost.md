# The CPU and disk cost of storage and of the document index

## Problem and roofline

At the peak, RocksDB's background threads took 4.4 cores, and a copy took 0.77 of its source bytes. The peak writes 256,000 copies of
1.1 KB a second, and as many index records.

| Work that each copy needs | µs | Cores |
|---|---|---|
| Compress it once | 3.7 | 0.95 |
| Checksum it and write it to the page cache | 1.5 | 0.4 |
| Two skip list insertions, and their flush | 4 (estimate) | 1.0 |
| Sum, without any rewrite | 9 | 2.4 |

A tenth of the peak on three nodes used 0.63 cores in storage's and RocksDB's threads in its first 70 s, and 0.94 in the next 72. LZ4 was
40% of the flushes. In the second period it was 41% of the compactions, presumably of the snapshot's payloads. The apply threads have a flat profile.

Unless stated, figures are CPU time from single runs on a machine with a load average of 40 to 100. They repeat within about 10%.

## Compression

On the simulator's text, as size and µs per KB:

| Block | LZ4 | zstd -1 | zstd 1 | zstd 3 |
|---|---|---|---|---|
| 8 KiB | 0.73, 3.4 | 0.64, 4.0 | 0.46, 4.8 | 0.47, 7.1 |
| 32 KiB | 0.69, 3.3 | 0.61, 3.8 | 0.43, 3.5 | 0.44, 5.8 |

On JSON with random values zstd takes twice LZ4's time. `payloads` now has zstd blocks of 24 KiB: after a snapshot the disk holds **0.53** of the
rows instead of 0.83. `LayoutBenchmark -Dletters=true`, 1 million rows that are all hot, 3 million operations:

| New packs, relocated packs | µs/operation | Mean disk/live rows | Over its compacted size |
|---|---|---|---|
| 0.1.0: LZ4 everywhere | 35.3 | 1.57 | 1.85 |
| None, zstd | 35.1 | 1.37 | 2.5 |
| **LZ4, zstd** | 39.6 | 1.20 | 2.2 |
| zstd, zstd | 44.6 | 0.98 | 1.8 |
| The same with 15% garbage instead of 25% (another run) | 55.3 | 0.88 | 1.6 |
| Also sweeping small buckets twice as often | 55.7 | 0.82 | 1.5 |

Uncompressed new packs were rejected, because rows that are only inserted are never relocated. For the same reason such rows keep LZ4's size today.
A ratio of 1.5 with only hot rows would cost 40% more CPU. With 90% of 2 million rows cold, it fell from 1.58 to **1.48** (maximum 1.55) when only half
of `payloads` counted toward the garbage budget, at 32.4 µs instead of 33.3.

I first set RocksDB's compression level to 1 for every family. For LZ4 that is a slower mode: 46 µs instead of 40, which I blamed on zstd.
Compressing packs ourselves with longer matches saved 2 µs per KB on the simulator's text and nothing on JSON, so it was not built.

## Shared rows

A snapshot or a copy stores a shared row under its hash. A row of 50 KB in 500 buckets takes under 0.3 MB instead of 25 (`PartitionCopyTest`).
Packs could not hold it, because a copy's operations are older than the receiver's packs. Backlinks replace reference counts, which would
need a read on the write path and a correction for each dropped partition.

## The document index

`IndexBenchmark` flushes every 50,000 updates, as a stream of the peak does. Leveled compaction rewrote the hot collection for every four flushes.

| Compaction | µs/update, 8 million keys | µs/update, 40 million keys | µs/skewed read |
|---|---|---|---|
| Leveled | 14.0, 17.0 | | 12.6 to 12.8 |
| Universal, 6 runs, size ratio 20% | 8.9 | | 14.0 |
| 8 runs | 4.9 | 17.6 | 16.8 to 18.0 |
| 9 runs, size ratio 100% | | 18.2 | 17.5 |
| **12 runs, size ratio 100%** | | **4.6** | 15.2 |

Seven million keys are hot in both. Eight runs looked sufficient until the larger indexes were tried. Every member writes each change, while
only the leader reads, so 10 µs less would save about 2.5 cores at the peak with all hot documents (computed). The chosen setting has not run at 200 million keys.

No write can be skipped: a record holds each row's hash, which a re-snapshot compares.

With 200 million keys (7 million hot, 6.8 GB), a cache of 256 MiB and an evicted page cache, on a quiet machine, with 8 runs and a size ratio of 20%. One thread, three runs:

| Phase | Result |
|---|---|
| Load | 700,000 keys/s |
| Open | 0.6 to 0.7 s, with the JVM's class loading |
| Reads at the peak's skew | 32,500 to 33,000/s |
| Uniform reads from disk | 6,000 to 7,100/s |
| Absent keys, without a filter | 146,000 to 196,000/s |
| Updates | 8.7, 13.5 and 16.6 µs: the large files occupied most of the eight runs |

One `KeyFilter` for 200 million keys would have had 2.3 bits a key in a heap of 8 GB and none in 4 GB, and its false positives would have caused a
scan of all keys about every hour (computed). Filters are now per collection, and are rebuilt only when they are overfull. For 7 million hot keys one takes
13 MB and about 4 s to build, and answers in 0.5 µs. That was measured with 40 million keys; the 1.2 million misses above did not trigger a build.

## Result

These runs had 6 or 8 sorted runs in the index. The same tenth of the peak, with a fifth of the hot documents, held 1.1 GB a node after the snapshot instead of 1.66. Its storage and RocksDB threads used
0.59 and 1.13 cores in the two periods, so **no CPU was gained there**: the indexes are small, and compactions in the second period took 0.58 cores instead of 0.35.

Catch-up did not change either. Six alternated rounds on 12 cores, beside another benchmark: 118,000 to 179,000 updates/s before, 92,000 to 179,000 after.
Snapshots ran at 99, 138 and 138 MB/s before, and 87, 126 and 121 after. No serial stage takes over 4.2 µs of the allowed 6.25, so the limit is not one thread's CPU.

## Not tried

- Lowering the priority of compactions. RocksDB offers only the lowest, at which a busy machine would starve them until index writes stall.
  Replicas now start their flush timers at random phases; the effect on latency is not measured.
- Sorting a snapshot's payloads so that they are written once.
- Longer flush intervals, which gained 4% [before](storage-layout.md).
