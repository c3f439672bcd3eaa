# The write path of storage and of the document index

## Problem and roofline

At the peak, storage and the document index took about 11 of 29 cores for 256,000 copies a second, or 43 µs a copy. The [earlier
roofline](storage-cost.md) is 9 µs with plain rows. With rows that arrive compressed it is about 5 µs (computed): no compression, half the checksum and
page cache work, and the same two insertions. The profile showed work that no copy needs:

| Work | Cores at the peak |
|---|---|
| Skip list searches for the index. An entry has a few scattered keys, so most levels miss the processor's cache | 0.8 |
| Bucket compaction rereading the head that its cursor had just returned | 0.35 |
| One append in 128 reading its head to check the tail, at about 120 µs a read | 0.24 |

## Method

A quarter of `workloads/peak.yaml` ran on three virtual machines with a tunnelled network, with `--cold-data 0 --hot-data 0.1` and 4,500 clients online.
Each of the 36 stores and 36 indexes then has the peak's rate. Figures are cores from a CPU profile of 40 s. A machine's speed changed by up to 60% between runs.

These runs have no verdict of the checker. The benchmark connects all 100,000 tablets at its end, for which three processes lack the descriptors. The one run
that lasted until then reported `final_convergence` for tablets that had completed no checkpoint, and no other violation.

`LayoutBenchmark` and `IndexBenchmark` ran on a machine with a load average of 30 to 100. Compared variants ran at the same time unless stated otherwise.

## Each change alone

| Change | Measure | Before | After |
|---|---|---|---|
| A table of recent writes shows when a scanned head is current | Bucket compaction, cores | 0.24 | 0.13 |
| The same table counts appends, instead of sampling them | Tail checks, cores | 0.064 | 0.018 |
| The index is written in sorted batches of 2 MiB, off the apply thread | Index writes, cores | 0.41 | 0.19 |
| Its cost: lookups in that buffer | Index reads outside RocksDB, cores | 0.07 | 0.13 |
| The key filter is asked before the buffer (in different pairs of runs) | Index reads outside RocksDB, over the build without a buffer | 1.7 times | 1.3 times |
| Storage polls every 360 ms unless a download waits | Applying and serving the feed, cores, in two pairs | 0.35; 0.45 | 0.32; 0.39 |
| One segment cursor for a compaction step (consecutive runs) | `LayoutBenchmark`, 5 rows a bucket: compaction, µs per operation | 8.0 | 5.2 |
| Packs are collected when a flush is due, and the collection's flush replaces it | `LayoutBenchmark -DcompressedRows=true`, new packs uncompressed: µs; bytes written per operation | 22.2; 1,645 | 20.7; 1,459 |

The last change raised the mean disk from 2.40 to 2.45 times the live rows, and the maximum from 2.84 to 2.86. The runs on virtual machines ended before packs were collected.
Loading an index ran at 304,000 to 348,000 keys/s before the buffer, and at 304,000 to 331,000 with it.

## Together

| Cores, one run each | Plain rows, at 120 s | Compressed rows, at 120 s | With these changes | Compressed rows, at 245 s | With these changes |
|---|---|---|---|---|---|
| Flushes | 0.62 | 0.27 | 0.29 | 0.33 | 0.34 |
| RocksDB's compactions | 0.90 | 0.49 | 0.55 | 0.49 | 0.61 |
| Applying and serving feeds | 0.48 | 0.42 | 0.33 | 0.52 | 0.40 |
| Bucket compaction and collection | 0.25 | 0.23 | 0.15 | 0.31 | 0.23 |
| Index writes | 0.41 | 0.38 | 0.18 | 0.45 | 0.20 |
| Index reads | 0.35 | 0.32 | 0.37 | 0.42 | 0.45 |
| Sum | 3.00 | 2.11 | 1.86 | 2.51 | 2.22 |
| The whole service | 7.10 | 6.34 | 6.83 | 7.53 | 7.62 |

These changes took 12% off their part, and compressed rows 30%. The aim was half. **The whole service's total did not fall in these runs.** Threads that the changes
do not touch, such as the spool's and the Raft logs', were 5 to 20% more expensive in the runs with them, and I did not establish whether that is the machines' noise.
RocksDB's compactions come in waves. Over the last 100 s of the second pair, its own log shows 0.31 cores with the changes and 0.30 without.

## Which family writes what

MB/s in the quarter, with compressed rows, over the 100 s that end at 290 s:

| Family | Flushes | Compactions |
|---|---|---|
| `new-packs` | 36.0 (52.2 with plain rows) | 0.1 |
| `heads` | 3.9 | 6.8 |
| The document index | 2.6 | 4.2 |
| `segments`, `history`, `garbage` | 2.9 | 2.5 |
| `payloads` | 0.1 | 2.1 |

Two minutes earlier `payloads` wrote 40 MB/s. That is the first merge of the snapshot's sorted runs, which waits until deletions have added enough small ones, and frees nothing.
In `LayoutBenchmark`'s steady state, relocation adds half of the bytes of `new-packs`.

## What did not pay

- **Pinning the filters of the index's small runs.** Skewed reads in `IndexBenchmark` fell from 19.3-20.6 to 18.5-19.0 µs, but RocksDB's reads on the virtual machines stayed at 0.26 and 0.335 cores
  in two pairs. It was removed again, so the runs above include it and the product does not. It gained nothing for storage's families either.
- **Nine sorted runs with a size ratio of 100% for storage's index families:** 1,377 bytes per operation instead of 1,427, and the same CPU.
- **A garbage budget of 35% instead of 25%:** 19.8 µs instead of 22.2, but 13% more disk, where the size target is already missed.
- **Reusing memtable arenas.** I expected the page faults there. Nine tenths of them are new pages of the page cache, under the writes of flushes and compactions.

## Not tried

- Direct I/O for flushes and compactions would avoid those faults, but a download of recent rows would then read the disk.
- Dividing the storage feeds differently. Nodes already split over both followers, and leave one that lags by 500 ms. Three machines that each hold a member cannot show that limit.
- What remains is flat: 0.13 cores in the skip list of `heads`, 0.11 in writes to the page cache, and 0.34 in index reads that probe up to twelve runs with cold caches.
  Halving it needs files that one copy builds and the others receive.
