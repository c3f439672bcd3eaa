# The limits of a first snapshot, and a run with 233 GB

## Problem

With release 0.2.0, a first snapshot ran at 95 MB/s for one stream and 170 MB/s for twelve, and the second limit was unknown. Nothing had run on more than 120 GB.
[Performance](../../docs/performance.md#snapshots-and-storage) describes the setups Six and Large. All machines are virtual, with a tunnelled network. Unless stated, a rate on Six is that
of about 16 s in mid-scan, from one run, with builds between ef4470d9 and feb1a3f5. Those runs had no clients, so nothing checked their rows.

## Rooflines

Bare TCP into one machine carried 200 MB/s on one connection, and 347 to 412 MB/s from four peers. While a snapshot ran, a connection with a full send queue carried only 35 to 125 MB/s, and the
tunnel and the kernel took about 2 of a machine's 8 cores. A log has 0.54 bytes for each selected byte.

| Figure | Measured | Limit | Derivation |
|---|---|---|---|
| One stream | 172 to 236 MB/s | About 230 MB/s | The leader sends its log to each follower on one connection of at most 125 MB/s. Its serial thread used 0.4 cores |
| Twelve streams, Six | 174 to 186 MB/s | 260 MB/s | The machines used up to 6 of their 8 cores |
| Twelve streams, Large, the cold collection | 469 MB/s | 680 MB/s | The storage nodes used 55 of their 80 cores, and the replicators 50 of 96 |
| The same, hot collections | 109 MB/s | About 110 MB/s | One node led two streams that select those collections completely, and sent 129 MB/s of log. Shared reads make all streams wait for it |
| Re-snapshot, Large | 590 MB/s for each stream, of 630 read | 630 MB/s | The two remaining routers sent 291 and 336 MB/s. With four routers, the workers read 784 of the source's 800 MB/s for the first 20 s |
| Refill with 8 cores | 218 MB/s, and 260 without its first and last seconds | 347 to 412 MB/s | The receiver used 5 cores. The budget stayed at its maximum. An earlier refill of 5.3 GB ran at 203 MB/s |
| Refill with 2 cores | 66 MB/s for 15.9 GB | About 90 MB/s | The receiver used 1.5 cores, and its budget varied between 25 and 66 MB/s, so there the budget is the limit |
| Disk per copy | 0.56 | 0.47 | The compressed rows alone. Documents of 800 bytes took 0.64 |
| Index with 200 million keys | 7,900 uniform reads/s | Not computed | One thread waits for each read of the disk. The peak's skew gives 63,000 |

The rate of one stream had nearly doubled before this work, presumably through [row compression](../storage/row-compression.md), although these machines' network may also be faster.

## Each change alone

| Change | Streams | Without, MB/s | With, MB/s | Verdict |
|---|---|---|---|---|
| The heap does not grow | 1 | 180; 151 | 172 | **Kept**, for stability. See below |
| No background budget | 12 | 160 | 142; 122 | All three runs had a growing heap. No gain |
| | 1 | 180 | 208 | Only the first run lost its leader, so this shows nothing |
| Storage ignores a follower's lag | 1 | 172 | 177 | No gain |
| That, with no budget and no LZ4 on entries | 1 | 177 | 150 | No gain. Another machine led |
| Storage tolerates a lag of 2 s instead of 0.5 s, with nine storage nodes outside the log's members | 1 | 223; 236 | 216; 216 | No gain |
| `replicator.memory_bytes` of 512 MB instead of 192 MiB | 12 | 183; 174 | 204; 203 | Not adopted: its effect on confirmations was not measured. It probably helps a node that leads several scans, each of which then fetches more chunks at once |

**The heap.** The launcher commits 4 GiB of a heap of 8. A snapshot causes so many collections that G1 expanded the heap, although it was under half full when that began. The pauses then took up to 686 ms, presumably for
page faults, and the leader changed in five of the seven runs with that default. One stream then read 260 MB/s to advance by 151. With `GCTimeRatio=1` the heap stayed at 4 GiB through a snapshot of 16 GB,
and the longest pause was 43 ms.

**Wrong guesses.** I expected the storage feeds to be the limit. One follower did serve seven eighths of them, 230 to 270 MB/s, with either tolerance, and the leader's connections were still the ones that were full.
I also expected the budget to throttle snapshots. It often fell to its minimum on the busiest node, but removing it gained nothing that I could tell from noise.

## The large run

The first snapshot took 846 s and stored 638 GB. The storage nodes wrote five times that. The indexes took 28 GB, and no node's logs exceeded 4.4 GB. While idle, the 52 nodes sent 11 MB/s in all, and each node's heartbeats
were 9 KB/s. Two things then broke.

**Storage reads collapsed.** 400,000 clients connected at up to 32,000 a second. A storage node refused reads that had waited 3 s, which is also the caller's timeout. So its FIFO queue grew until every read had waited that long:
the mean of first pages was 3.0 s, and the node worked only for callers that had gone. Each gateway counted up to 200,000 failed reads, up to 15 nodes seemed unreachable, and streams stalled for storage.
The connections took about 160 s instead of the usual 45. The load had just begun when I aborted the run, because the machines' time would not have lasted until its report. So it has no result for violations.

A storage node now serves its most recent read first. In a queue model at twice the capacity, all served reads are then in time, against under a quarter. **The fix has not run at this size.** On three nodes of one core
with 40,000 clients, the old build did not collapse, and both builds took 33 s to connect them.

**The re-snapshot nearly stopped.** It began at 784 MB/s, and after 100 s it advanced by under 2 MB/s for two minutes, while the source was at its limit. The source had by then examined about 127 GB more than it had returned. A read for a single stream carried
that stream's region filter, so it examined a whole range of 1.5 GB. I infer that such reads timed out, since the streams' progress did not move either, and that the slow source separated more streams. At 2 TB a range has 15 GB.

A worker now sends a filter only if every scanning stream shares the read, and none after a failed read. The old build had begun to recover when I restarted the replicators with the fix, without the storage nodes and two of the routers. In the following 100 s,
the streams reached 590 MB/s within 25 s and kept it, and the source examined 1.08 bytes for each byte of progress. Three more streams finished, and the run ended before the other eight did.

## Not built

- **Staging rows on their storage owners.** It is the only way past the leader's connections, and so the only way for one stream to gain from more machines.
- **Placing leaders by the size of their streams.** It might have halved the hot phase of the large run, which took 6 of its 14 minutes.
- **Moving channels to idle workers.** The last tenth of that snapshot slowed from 470 to under 200 MB/s, and its last 2% took 37 s.
- **Copying RocksDB files in a refill.** The receiver compresses the rows again, and wrote 1.6 bytes for each byte that it received.
