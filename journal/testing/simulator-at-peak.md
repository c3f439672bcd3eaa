# The simulator at the peak

## Problem

Runs of `peak.yaml` reported backend writes of 60 ms at the median and 700 ms at p99, with one voter and a fraction of the hot
documents, and cursors stalled for 200 to 400 ms. The aim was 30,000 writes/s on three voters with a p99 under 20 ms.
**The rate is held, and the p99 is missed** on these machines: 20 ms in the best run and 99 ms in the longest.

## Method

`SourceBenchmark` sends the source's share of `peak.yaml` with all documents: 30 generator shards (29,200 writes/s), their 30
readers of the commit order, 900 single writes a second, and either twelve filtered cursors (132 MB/s) or three unfiltered ones
(32 MB/s each). Three voters of 8 cores, three routers of 4 and five load machines, all virtual. Every run starts empty and measures
30 or 40 s after a warm-up of 25 or 30 s. Each row is **one run, not alternated**, and the machines' speed changed from minute to minute.

A bare TCP round trip took 2 to 3 ms at the median and 5 to 10 ms at p99, and an fsync 0.8 and 3 ms. A write needs three round trips
(driver, router, primary, follower) and an fsync, so its median cannot be under about 8 ms. The workload's 3 ms are part of that.

## Runs

| Change, each added to the row above | Cursors | Write p50 / p99, ms | Single write to its event, p99 per reader | Primary sends, MB/s |
|---|---|---|---|---|
| Start | None | 15 / 89 (with ZGC) | | 17 |
| Start | Twelve | 21 / 86 | 109 to 174 | 167 |
| FIFO queue; references instead of padding | Three | 12 / 24 to 29 | 29 to 48 | 25 |
| Statements prepared completely; replies off the apply thread | Three | 10 / 20 to 21 | 26 to 114 | 30 |
| Eight entries in flight instead of three (not kept) | Three | 9 / 22 | 30 to 86 | 31 |
| The same, `MaxTenuringThreshold=1` | Twelve | 12 / 27 | 31 to 37 | 60 |
| The same, voters only, on a noisy host | Three | 13 / 38 | 155 to 289 | 56 |
| Entries paced at 0.6 ms, 16 in flight | Twelve | 13 / 34 | 50 to 67 | 77 |
| The same with ZGC, 240 s | Twelve | 14 / 99 | 115 to 148 | 78 |
| The same with ZGC, drivers on routers only | Twelve | 12 / 46 | 72 to 145 | 32 |

## Each change

| Change | Its own effect | Cost |
|---|---|---|
| `backend_write_ms` starts when the batch is due | Up to 50 ms less in the report. The series included the generator's linger, 25 ms or more of the reported median. All rows above exclude it | None |
| A reference replaces a document's generated padding, on disk and between nodes | A router receives about 4 MB/s of events instead of 23. RocksDB's background threads use 0.05 cores instead of 0.5 in the first minute. After 280 s a voter holds 1.7 GB; before, it held 2.2 GB after 70 s | Each reader generates the padding again. Documents that are not generated gain nothing |
| A router caches compact batches, and only 4 MB of decoded ones | The cache covers the whole retention, so a lagging cursor no longer reads from the primary. Not measured alone | A lagging cursor decodes by itself |
| Workers execute a statement by `_id` completely; the apply thread only checks that its document is unchanged | The median entry takes 0.1 ms for 35 writes instead of 0.4 ms for 43, and its p99 is 0.9 ms instead of 3.0 | 0.3 more cores in workers |
| Paced entries | From submission to commit a write takes 0.7 ms longer than its entry, instead of 1.4 ms. Eight unpaced entries gained as much, with 2,070 entries a second instead of 1,250 | None measured |
| FIFO queue | Single and bulk writes have the same p99, within 2 ms in the quiet runs | After a failover a bump waits for the backlog, as every other write does |
| Statements are prepared when their entry leaves the queue, not on arrival | See below. Its effect on latency at the peak is not measured | An entry waits for the preparation of earlier ones |

## Under a backlog

With three times the peak offered, the cluster committed only about 50,000 writes/s (estimated from its log's bytes), and after a 5 s failover
writes waited for up to 2.4 s. Results prepared on arrival outgrew their memory, were evicted, and were prepared again on the apply thread.
Only the entries in flight are prepared now. One voter on a shared machine (load average 17 to 49), 138,000 writes/s offered, alternated runs of 10 s:

| Build | Committed writes/s |
|---|---|
| Start | 44,000 |
| Prepared on arrival | 144,000; 65,000, once its backlog had reached 8 s |
| Prepared by entry (kept) | 134,000; 151,000. Its backlog stayed under 2 s |

## The stalls

They are in the virtual machines' network. While a write stalled, so did a bare TCP handshake to the same voter, which its kernel answers.

- **Freeing memory stalls a machine's network.** With no simulator on it, deleting a cached file of 300 MB stalled handshakes for 48 and
  182 ms on two machines, and the exit of a process that held 1 GB for 100 to 160 ms, repeatedly for 14 s. Writing and syncing that file
  did not. The guests report free pages to their host. In the 240 s run each voter stalled for 50 to 200 ms about every 20 s, roughly the
  interval of its flushes, and more often as the database grew; the p99 of a 10 s window was 23 to 35 ms in nine of 24 windows and up to 214 in the others.
- **A flow of 32 MB/s stalls by itself.** A bare request and response loop at that rate, between otherwise idle machines, had stalls of
  134 to 151 ms on all three pairs in 45 s. One unfiltered cursor is such a flow. The readers' retransmissions in runs with such stalls were loss
  probes that the router reported as duplicates, so those packets were late, not lost.

## Wrong guesses

- **Disk contention.** `/proc/PID/io` showed 200 MB/s of writes, but still 170 MB/s with RocksDB idle, and fsync stayed under 5 ms at p99.
- **The collector.** G1 pauses the primary for 0.3 to 1% of the time, up to 15 ms. ZGC removed that, and its quiet windows had a p99 of 16 to 20 ms,
  but no whole run was better. It also starts later, and uses 1.4 cores under a backlog.
- **The first bare flow test** showed stalls of 420 ms, and was taken as proof against the tunnel. Its receivers had just freed 8 GB.

## Not tried

1. Universal compaction or direct I/O for documents, so that voters free less page cache.
2. A router that caches the commit order. Its 30 readers cost the primary 12 MB/s and 0.3 cores.
3. Wire compression for cursors, which would halve a flow. Whether Azure supports it is unknown.
