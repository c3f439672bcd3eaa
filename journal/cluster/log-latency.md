# The log's stalls, and the `raft` stage of a busy stream

## Problem

With one stream at 30,000 writes/s, the leader stalled for 100 to 300 ms every 5 to 10 s. The `raft` stage took 15 ms at the median,
although a round trip and a sync take about 4.

## Method

`workloads/full-writes.yaml` with `--cold-data 0 --hot-data 0.2`, on three service machines of 8 cores. They are virtual machines with a
tunnelled network, whose speed changed by more than two times within the hour. Separate runs therefore show stalls, but not a few
milliseconds at the median. To compare medians, a temporary build changed its variant every 2 s within one run, and timed each request
on the leader. "Total" is the time from the fetch of a request to its commit. Times are in ms.

## The purge

Ratis unlinks segments on the thread that appends, and deleting 256 MB takes about 100 ms on these disks. The kernel frees a file at its
last close, so `LogMaintenance` holds each file open while Ratis unlinks it. Alternated runs of 40 s, in their order:

| `raft` stage | p50 | p99 | p99.9 | Max |
|---|---|---|---|---|
| Before | 7.9; 11.1; 23.0 | 25; 43; 90 | 63; 156; 307 | 174; 239; 316 |
| Files held open | lost; 12.1; 19.7 | lost; 37; 48 | lost; 62; 62 | lost; 62; 64 |
| The same, with early entries (below) | 7.6; 7.7; 9.5 | 17; 16; 27 | 26; 23; 63 | 43; 28; 63 |

These eight runs had no violation. The lost run was stopped 36 s after its load, before its final check had ended; that check took 27 to 35 s in the four
runs in which it was timed. Of six runs with temporary builds, only the one of 96 s below reached the end of its check, with no violation.

The measured version purged one segment at a time. A purge waits behind the queued entries, so that could have fallen behind a snapshot, and the
kept version holds up to 32. With it, the longest `raft` stage in 98 s was 86 ms.

The `feed` stage had a p99.9 above 100 ms in three of the five runs with the change, and in none of the three without. Freeing files was suspected. In a separate test, ten deletions
of 256 MB did not delay a TCP echo from that machine, whether at once or spread over a second, while large synced writes delayed it by up to 190 ms.
So deletions are not paced. The cause of the `feed` tail is not established.

## Where the median goes

The source delivers about 300 events at a time, and an entry held everything since the previous sentinel write: 470 KB, or 200 to 360 KB with compressed
rows. The entry was sequenced, compressed for each follower (4 ms), sent (7 to 10 ms) and synced (2 to 3 ms), one step after the other. Queueing behind the
previous entry, the apply thread and thread hand-offs were wrong guesses. Two runs with plain rows; the cells are the total's p50:

| Variant | Run 1 | Run 2 | Kept |
|---|---|---|---|
| Before | 23.1 | 18.6 | |
| Announce large entries from a pool thread, without waiting for the apply thread | 22.1 | | No |
| And send from a pool thread, which cut the append call from 3.9 ms to 0.3 | 23.0 | | No |
| And never use the bulk connection; 16 checkpoints in flight | 20.9 | | In part |
| The previous row, with an entry after each batch | 20.3 | | No |
| The same four changes, with LZ4 once for each entry instead of once for each follower | | 16.9 | No |
| The same four changes, with no LZ4 | | 19.2 | |
| The same four changes, with an entry every 96 KB | 16.3 | | Replaced |
| An entry every 96 KB, and LZ4 once | | 13.4 | No |

With compressed rows, LZ4 saves only a tenth of an entry. Compressing once and not compressing then gave the same total (10.1 and 10.2 ms, against 11.0 with
LZ4 for each follower). The RPC layer skips LZ4 on such frames, so the log needs no compression of its own while streaming.

## Early entries

The leader appends pending operations without waiting for their checkpoint, so that evaluation, transfer and sync overlap. One run of 96 s:

| First entry at | `raft` p50 / p99 | Total p50 / p99 | Entries, relative | Median cores of the three nodes' Java threads |
|---|---|---|---|---|
| Never (before) | 17.7 / 37 | 25.8 / 61 | 1 | 4.9 |
| 128 KiB | 13.8 / 29 | 21.5 / 50 | 2.0 | 5.0 |
| **64 KiB (kept)** | 11.5 / 26 | 18.9 / 47 | 2.9 | 5.2 |
| 32 KiB | 10.6 / 25 | 17.9 / 49 | 4.1 | 5.4 |

The cost is about 0.3 cores, and a fifth more bytes written (9.1 against 7.4 for each source byte). A stream that collects less than 64 KiB between
checkpoints is unaffected. The limit grows by 64 KiB with each uncommitted entry, so that a backlog gets large entries. At 60,000 writes/s, in one run:

| Variant, with no LZ4 | `raft` p50 / p99 | Total p50 / p99 |
|---|---|---|
| No early entries | 48 / 99 | 102 / 213 |
| An entry every 96 KB, up to 12 in flight | 35 / 118 | 70 / 188 |
| The growing limit | 33 / 106 | 66 / 176 |
| **And only full requests on the bulk connection, and entries up to 500 KB announced early (kept)** | 22 / 166 | 51 / 247 |

Each p99 here rests on about 20 requests, so it decides nothing; the p90s of the total were 166, 131, 127 and 119.

## What limits the log now

**The limit of 4 ms is not reached.** The best median was 7.6 ms. A follower needs 1.1 to 1.8 ms from receipt to reply, and the rest is the tunnel, which
carries each entry to two followers at about 50 MB/s each. At 60,000 writes/s the leader's apply thread used 0.35 cores, two thirds of it in the index's
RocksDB write, and its log worker 0.15. A follower still needed only 2 to 3 ms of a call that took 23. So the network limits the log here, not a thread.

**One stream does not reliably carry 60,000 writes/s on three such machines.** A later run of the kept code fell behind:
`spool` took 8 s at the median and 16 s at p99, with no violation, while `raft` took 29 / 101 ms and the service used 8.9 cores. In a third run the stream fetched
about as many events with early entries as without, and its leader changed twice without a log line. Neither the lag nor those changes were explained.


## Not built

- **The JDK's CRC32C in Ratis.** Ratis creates `PureJavaCrc32C` in a private final field of each segment's stream, and has no setting for it. Replacing it
  needs reflection on each new segment, or a class that shadows Ratis's by class path order. It costs 0.04 cores a member at 60,000 writes/s.
- **The remaining copies.** An entry is no longer copied to serialize a request, to apply it or to parse it from a segment; that was not measured alone.
  It is still copied once to encode it, twice for each outgoing frame and once for each incoming one.
- Changes to segment rolling and preallocation, because no stall remained that they could explain.
