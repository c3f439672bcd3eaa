# One budget for background work

## Problem

Scan yielding, the copy rate and reader priority each inferred contention from a latency that included the source or another node: a barrier's round trip, a read of the head,
a reader's lag. When the source was slow they throttled work on idle machines, which made nothing faster.

Release 0.3.0 replaced them with one token bucket per node, driven by the scheduling delay and the logs' sync delay. Its gain was known only from a queue model, where it cut the mean delay from 82 ms to between 3 and 11 ms, and it had three faults:

- It charged the spools' backlogs, which [could then never end](../replication/backlog-recovery.md).
- It backed off to 70% of the rate that was *used*. One slow interval on a node with no background work therefore set it to its minimum, from which it needed 10 s to recover.
- Its sampler woke every process fifty times a second, which cost 0.22 cores at the peak.

## Design

One rate per node falls by 30% after a contended interval of 200 ms, and otherwise grows by 15%. It falls only while work is being charged, and it starts far above what a node can use, so it binds only after
several contended intervals. Each kind of work gets a multiple of that rate. These weights replace the order by allowed debt and the separate floors; a scan worker already serves re-snapshots first.
A scan reads at most 250 ms of the rate at once. Without background work the sampler wakes ten times a second; the saving was not measured.

## Gain on real processes

All runs are on virtual machines. A live stream confirms edits while a new stream takes its first snapshot. Latencies are the confirmations' p50 / p99 in ms, and they include the snapshot's start.
The source's write p99 was above the benchmark's limit, at about 35 ms. The variants were built on release 0.3.0.

**Saturated cores.** Three nodes of one pinned core, 40 edits a second for 40 s, on two machines whose speed varied by half between runs. The variants were alternated, and each cell has the median and the range of the runs.

| Variant | Runs | p50 | p99 | MB scanned |
|---|---|---|---|---|
| No budget | 11 | 109 (58 to 141) | 395 (194 to 614) | 1,250 (990 to 1,760) |
| The budget of 0.3.0 | 7 | 53 (34 to 74) | 243 (125 to 672) | 850 (590 to 1,400) |
| A gate, with two thresholds | 4 | 109 (71 to 153) | 426 (301 to 762) | 1,250 (1,070 to 1,470) |
| One rate | 3 | 67 (64 to 71) | 315 (305 to 379) | 920 (890 to 1,330) |
| One rate, with a backoff by half | 3 | 60 (51 to 91) | 246 (222 to 358) | 890 (580 to 910) |
| The same with smaller chunks and half the maximum | 4 | 57 (42 to 94) | 224 (183 to 358) | 1,010 (820 to 1,370) |
| **One rate with smaller chunks and half the maximum, as built** | 6 | 59 (34 to 90) | 244 (155 to 465) | 1,280 (1,000 to 2,140) |

The chosen variant had the lower median in all six pairs with a neighboring run without a budget, and the lower p99 in four. Its runs came last, when one machine had become faster, so its scan rate
is best compared within those pairs, where it was between 14% lower and 38% higher.

The gate admitted all work unless a moving average of the delays was high. It did nothing, probably because each opening let a burst of chunks into the leader's queue.
The sync delay is the signal that works, also for cores: it averaged 80 ms without a budget, while the scheduling delay averaged 2.3 ms, because Linux favors a thread that has slept.
Dropping the backoff to the used rate lost about half of the gain at p99, and smaller chunks appear to restore it, probably because a confirmation waits behind a whole chunk of 4 MB.
A backoff by half was not clearly better, and it would throttle after one stall of a second.

**Spare cores.** Three machines of 8 cores with a tunnelled network, 10,000 writes/s, and three first snapshots. One run each, before the smaller chunks.

| Limit | Without a budget | With it |
|---|---|---|
| The network | 78 / 383, 6.0 GB scanned | 73 / 299, 7.5 GB. The budget never bound, so the difference is noise |
| Disks of 100 MiB/s | 449 / 1,278, 4.9 GB | 293 / 2,703, 4.2 GB |

## What the budget does not do

- **It does not protect a slow disk under many cores.** The minimum of 16 MB/s on 8 cores, times three streams and three copies, still saturated those disks. A minimum for each core is the wrong unit there.
  The leaders also kept handing over because their disk seemed slower than their followers': 23 times with the budget and 7 times without it. That probably explains the worse p99, and is not fixed.
- **It has no signal for the network**, which the first row saturated.
- It cannot tell its own work's contention from another program's, and it slows a first deployment on small nodes although no client waits.
- Repairs were not measured.

On idle machines, the budget of release 0.3.0 took 119.4 s for the twelve first snapshots of `workloads/snapshots.yaml`, against 119.8 s with scan yielding.
