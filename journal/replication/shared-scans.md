# Scoped snapshots, and one scan on all nodes

## Problem

Each stream's leader read, evaluated and compared everything by itself: 26 to 40 MB/s on separate machines, which is 14 to 22 hours
without a confirmation for a re-snapshot of 2 TB. Twelve streams read the source up to twelve times. Replacing a collection of 500
documents rescanned all others.

## Scope

A scan already covered every collection without a known identity, so a scope is a set of identities to forget, and needed no format. The
discontinuity counts in the position like a document, so a resume verifies it. A source that reports no identities hides the target of an
unreported rename, which the full rescan had repaired by accident; such collections now join every scope that polling finds.

## How streams come to share a read

| Option | Verdict |
|---|---|
| Workers cache chunks, and serve one whose sentinel is recent enough | Wrong. After a restore from backup, an undone chunk has a higher counter than the new low watermark (`SharedScanTest.findsWorkerThatReusesEarlierRead`) |
| A fixed grid of small cells | 32,000 cells for 2 TB, in a plan that every entry logs |
| A central scheduler | Every leader would send it all its ranges for every chunk |
| Leaders name one range per request | Streams at different keys, or with different collections, never meet |
| **Leaders offer a channel's ranges, and the worker chooses** | Chosen. A late stream splits its range and joins at once |

The channel is stored with the range. Derived from the range's end, it changed with each split, and the gaps of late streams went to
different workers. The digest has one hash of the whole index record instead of locations and hashes, which is all that a comparison needs.
Workers hold encoded rows, because reading them again would double a first snapshot's load.

Scans used to take turns on a node. Streams that share reads must advance together, so the turns are gone, and the worker's memory bounds
the load instead. Their benefit on nodes of 2 cores (fewer leaders stepping down) was not measured again.

## Measurements

Twelve virtual machines of 8 cores, `workloads/snapshots.yaml` (10.0 GB, 3,000 writes/s) and the same with one stream. The simulator's
voters had 2 cores, so every report was marked invalid for a write p99 of 36 to 80 ms; none had a violation. Each figure is one run.
Machines differ: a second first snapshot with the first build, on other members and under a profiler, ran at 73 MB/s. All runs but the first of twelve streams had a heap of 4 GB,
touched in advance.

| Build | One stream: first; re-snapshot | Twelve: first | Twelve: re-snapshot |
|---|---|---|---|
| Shared scan, 64 channels | 81 s; 17.5 s | 73 s, read 1.92 times | 28 s, 1.51 times |
| No filter in the first 3 s; re-snapshots wait for each other; compressed entries; 64 samples a range | | 82 s, 1.06 | 22 s, 1.15 |
| 128 channels, 32 samples a range | 100 s, partly profiled; 18.4 s | | |
| Binary search in uncommitted index changes | 86 s; 16.6 s | 58 s, 1.11 | 22 s, 1.33 |
| Only a small snapshot skips waiting | | | 20 s, 1.05; without writes 18.5 s, 1.00 |

- **Filters.** The first stream to start sent its region filter, and 64 reads examined 8.8 GB in 2 s to find its few documents.
- **Waiting.** A re-snapshot first waited 1 s for a peer, and the streams drifted apart. Then it stopped waiting with under 1,000 documents left on a
  channel, which with 128 channels read the last 2 MB of each once per stream.
- **The tail.** A channel moves one chunk per one or two barriers, 15 to 30 MB/s. With 64 channels, the last 2% of twelve snapshots took 14 of 82 s; with 128, 6 of 58 s.
- **Compressed entries** halve what members write and checksum, and cut the leader's Raft sender from 70% to 10% of a core. I expected that sender to be the limit,
  but the rate did not rise, and the serial thread went from 20% to 60 to 73%. The leader compresses, not the worker: operation IDs and checksums are
  assigned between the rows. Feeds compress again.
- **Uncommitted changes.** Each comparison read all of them under the lock, in half of the serial thread's Java samples. The steady rate rose from 113 to 135 MB/s.
- **Scope.** Replacing 200 documents in a stream of 5.1 million stopped checkpoints for 0.46, 0.42 and 0.40 s, during another stream's first snapshot.

## Roofline

A re-snapshot runs at the source's limit of 800 MB/s, except for about 4 s at its start and end. By estimate, a digest is 2% of its chunk.

A first snapshot sends each row, compressed about twofold, into the leader once, to two followers, and to three storage copies. One follower served
all storage nodes, at 143 to 213 MB/s through a tunnel that costs it most of a core, because the other counted as lagging. I estimate that this bounds the rate near 150 MB/s; with the feeds
divided it would be the leader's 200. Twelve snapshots left half of the CPU idle, and their limit is not identified: storage lagged by under 1 s, mostly below the pause.

## Not tried

- Requesting a channel's next chunk before the last one is merged.
- Encoding and compressing entries outside the leader's lock.
- Staging rows on their storage owners.
