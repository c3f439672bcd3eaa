# Storage lag

## Problem

One 50 KB document with 2,000 readers, updated twice a second, left a one-row client without bytes for 50 s while status showed
no problem. On twelve machines, storage once applied a snapshot a minute after the stream had published it. Nothing bounded
either: scans paused only at 2 GB of unflushed log, changes never did, and the log counted the row once while storage wrote it 2,000 times.

## Causes

**A row per bucket.** The log already stored a repeated row once; feeds and packs now do too. Three nodes on one busy machine,
one run each:

| | Seconds | Cores | Storage per node | A new one-row client's first checkpoint |
|---|---|---|---|---|
| 0.1.0 | 20 | 4.4 | 3.3 GB | Up to 6.5 s |
| Shared rows | 110 | 0.6 | 22 MB | 16 to 161 ms |

A reference stays inside its pack, so collection and copies need no reference counts. Extents still count a row per bucket,
because sweeps report garbage from index entries. The first snapshot and copies keep a row per bucket, which downloads need to be sequential.

**Segment loads.** Ratis loads a whole segment to read one record and caches two. Readers at three or more positions evict each
other's segments, so a lag sustains itself. Six interleaved readers of 67 MB took 1,209 ms and allocated 15 times the data; with
positional reads of closed segments, 290 ms and 3 times (`LaggingReaderTest`). Eight nodes on one machine had not shown it, presumably because
they stayed within the cache of recent entries. That this explains the whole minute on twelve machines is not measured.

## Backpressure

| Option | Verdict |
|---|---|
| Lower the limit on unflushed bytes | Flushes are 15 s apart, so that measures the flush timer |
| Wait for the slowest node, or for all but one | One slow node would delay confirmations, or two that share no partition |
| A time limit only | A source 100 times faster than storage builds 400 s of backlog in 4 s |
| **Time and bytes, on each partition's best live copy** | Chosen |

Nodes report their complete partitions with their indexes, so the replicator needs no partition map, and a copy in progress does not
count. The same report decides which readers the log may drop; the constant two had assumed three copies.

A first snapshot of 100 such documents writes 10 GB on each node. One run each:

| | `streaming` after | Longest lag | A new client's first checkpoint then |
|---|---|---|---|
| 0.1.0 | 5 s | Not reported | 16.1 s |
| Pausing only chunk reads | 23 s | 18.2 s | 0.2 s |
| Also pausing merges, in pages bounded by the size of their rows | 22 s | 1.2 s | 0.1 s |

I had assumed that a chunk is small, but one of 4 MB became 8 GB of rows. My first split of a page moved the range's start before its
removals, so a new leader skipped them; `RandomSimulationTest` found that at seed 429.
