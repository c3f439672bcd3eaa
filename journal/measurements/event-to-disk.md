# The cost of the path from an event to the disks

## Problem

[At the peak](peak-0.3.md), fetching and evaluating events took 4.8 cores, of which 2.1 were not attributed. The benchmark reported 40 written bytes for each source byte, against a
target of 15, and rows explained a quarter of them. The aim was 3 cores less and half of the bytes. **Neither was reached.**

## Method

A quarter of the writes and edits of `workloads/peak.yaml` (7 MB/s, twelve streams) ran on three virtual machines of 8 cores with a tunnelled network. The workload had 20,000 clients, of which 5,000
were online, and `--cold-data 0 --hot-data 0.25`. Each run measured 44 s after a warm-up of 45 s, so it ended before packs were relocated. CPU figures are cores from a profile of 40 s.
Bytes are from `/proc/PID/task/*/io` and the block device's statistics. All eight runs had no violation; a ninth was lost because its setup took too long. The full peak was not run.

## The written bytes

| MB/s, before the changes | Passed to `write` | The process's `write_bytes` |
|---|---|---|
| Raft logs | 82, half of it the zeros of preallocation | 384 |
| Flushes of storage and the index | 42 | 42 |
| RocksDB's compactions | 5 | 5 |
| Spools | 11 | 11 |
| Sum | 140 | 442 |

**The devices wrote 147 MB/s, or 21 bytes for each source byte, where the benchmark reported 63.** Ratis preallocates 256 KB with one write, for which ext4 on recent kernels creates one large folio.
Each append then makes that folio dirty again, and the kernel adds its whole size to `write_bytes`, although it writes only the changed blocks. The error grows with the number of syncs, so it is
larger at a quarter of the peak than at the peak, and it probably inflated the cost of early entries. Earlier figures of written bytes have this error.

Nodes now report their data directory's device as `disk_written_bytes_total`, and the benchmark prints both counts. The device's count includes the file system's journal and other processes.
These machines' file system has no journal.

### Preallocation stays

Preallocation writes each log segment twice. A run with a preallocation of 1 KB, which in effect disables it, wrote 17.0 bytes for each source byte instead of 20.6 to 21.9. Its `raft` stage had a median
of 4.6 ms. The six runs of the last section had 2.7 to 3.7 ms, and one run on slowed machines 8.1. A script repeated Ratis's writes for three logs, with 150 syncs a second each, on two machines:

| Mean entry, preallocation | ext4 with a journal, on a loop device: device bytes per byte | Sync p50 / p99, ms | `write_bytes` per byte |
|---|---|---|---|
| 8 KB, **256 KB (kept)** | 2.6; 2.6 | 0.8 / 2.3; 0.8 / 2.6 | 32.5 |
| 8 KB, 32 KB | 2.8; 2.9 | 1.0 / 2.8; 0.8 / 3.0 | 3.2 |
| 8 KB, none | 3.1; 2.8 | 1.9 / 3.6; 2.0 / 3.6 | 1.5 |
| 33 KB, **256 KB (kept)** | 2.1; 2.1 | 0.8 / 2.6; 0.8 / 3.3 | 8.8 |
| 33 KB, 32 KB | 1.7; 1.8 | 1.8 / 3.1; 2.0 / 3.5 | 1.8 |
| 33 KB, none | 1.4; 1.6 | 1.9 / 2.9; 1.6 / 2.6 | 1.1 |

Without preallocation, each sync also commits the file's size. That doubles the median, saves no bytes for small entries, and would have made the old counter show a gain of three quarters.
A confirmation's latency matters more than these bytes.

**Roofline.** For each source byte, the three logs need 5.9 bytes, the three stores and indexes 6.0 and the spools 1.5. That is 13.4 before any compaction, relocation, partial block or preallocation. A target of 15
therefore needs both reused log segments, which Ratis does not support, and a design in which storage does not write a row again after the log.

## The threads that fetch and evaluate

They took 1.40 cores of 5.35 before the changes:

| Work | Cores |
|---|---|
| Compressing rows | 0.47 |
| Reading the index | 0.29 |
| Evaluating rules, encoding and hashing rows | 0.15 |
| Sequencing, and appending entries | 0.16 |
| Writing the index, which uses the same pool | 0.12 |
| Key probes, status and polls of collections, which do not grow with the writes | 0.09 |
| Waiting for the cursor, and the cursor itself | 0.11 |

Hand-offs between pools were a wrong guess at this rate: the pool evaluated 4% of the work. Batches are larger at the peak.

### Compression missed the processor's cache

A row took 20 µs in the service and 7 µs in a loop. In that loop, loading the dictionary once, other match lengths and other table sizes changed the time by under a tenth. The loop was the wrong model. A stream's thread compresses
a few rows and then waits, and Zstandard probes the dictionary's hash table at every byte. That table has 64 KiB for a dictionary of 4 KiB. This benchmark reproduced the service's times: it writes 64 MB between batches, and uses three dictionaries.

| Hash table | Text: µs a row in batches of 8; 32 | Size | JSON: µs | Size |
|---|---|---|---|---|
| 64 KiB (before) | 23.2; 11.8 | 0.487 | 16.8; 10.2 | 0.252 |
| 16 KiB | 15.9; 8.9 | 0.487 | 13.0; 7.3 | 0.255 |
| **8 KiB (kept)** | 12.6; 7.9 | 0.487 | 10.0; 6.3 | 0.260 |
| 4 KiB | 11.6; 7.7 | 0.486 | 9.3; 6.1 | 0.272 |
| A dictionary of 1 KiB | 13.3; 8.0 | 0.481 | 10.9; 6.4 | 0.291 |
| No dictionary | 12.7; 9.8 | 0.567 | 10.9; 8.6 | 0.464 |

The Java binding sets a table's size only for a dictionary that a context loads itself, so `CompressionContext` pools contexts by dictionary. The format is unchanged. Rows above 16 KiB would suffer from the small table,
and now use no dictionary; their size was not measured. Skipping input bytes took 3 µs in the loop, but also turns off Huffman coding, which left text at 0.87.

### A new leader read the index for every document

A read takes 35 to 50 µs with only four sorted runs, spread evenly over RocksDB's filters, indexes and cache, so avoiding reads pays more than tuning them. Counters showed that half of the reads returned a record whose rows had not moved, which
`LocationCache` exists to avoid. It started empty in each term, and in these runs it lacked most of the snapshot's documents when the load began, presumably because leaders had changed. Now each member fills it as it applies entries.

| Reads of RocksDB a second, after 85 s of load | Before | After |
|---|---|---|
| Rows have not moved | 3,090 | 180 |
| Deleted or moved | 2,220 | 2,220 |
| Absent | 990 | 990 |

The members of a node share 1/32 of its heap, up to 256 MiB, where its leaders shared up to 64 MiB. A restarted node still begins empty, and a leader that has run for hours gains nothing.

## Result

The builds alternated after the first run of the old one. The new one had counters for the table above, and a few unrelated commits.

| | Before (20e85a49) | After |
|---|---|---|
| Compressing rows, cores | 0.47; 0.48; 0.51 | 0.31; 0.29; 0.32 |
| Reading the index | 0.29; 0.30; 0.32 | 0.23; 0.20; 0.20 |
| Applying entries on all members | 0.06; 0.06; 0.07 | 0.10; 0.08; 0.09 |
| Storage's apply, which is unchanged | 0.26; 0.26; 0.28 | 0.28; 0.24; 0.27 |
| The whole service | 5.71; 5.97; 6.37 | 6.13; 5.34; 5.83 |
| Own share p50 / p99, ms | 11 / 38; 12 / 29; 15 / 47 | 14 / 35; 11 / 32; 16 / 98 |

With only the smaller table, compression took 0.30 cores in one run, and 0.38 in the run on slowed machines, where unchanged code took a third more. So that change saves 0.18 cores here, and the cache 0.07 after its cost.
The whole service's total varies by more than that. The p99 of 98 ms was in the client's legs (86 ms); that run's stages inside the service were like the others'. Applied to the peak's profile, the same proportions are about 0.8 cores.

## What remains

- Compression takes about 14 µs a row here, against 7 µs with warm caches, and a document is compressed again in each stream that selects it.
- Two thirds of the flushes' CPU is the kernel's first use of new pages for the page cache. Direct I/O would avoid it, but downloads of recent rows would then read the disk.
- A log's worker spends 0.44 cores, mostly for each sync and not for each byte. Storage's apply is flat apart from 0.09 cores in a skip list.
