# Release 0.6 on many machines

## Questions

One machine of 32 cores holds a tenth of the peak's clients and about 30 GB. It cannot answer these:

1. How does 0.6.0 compare with 0.5.0 at the full peak, in alternated runs?
2. What do a crash, a power loss, a pause and a rolling restart cost at the full peak, behind the shipped HAProxy?
3. Can 2 TB be replicated and verified while the peak's writes run, through the loss and refill of a node?

All machines are virtual, with JDK 17, mutual TLS between nodes, and a tunnelled network whose round trip is at least 2 ms. The source is the simulator, and the build of 0.6.0 is fec2aff6. Latencies are in ms.

## The peak against 0.5.0

Twelve machines of 8 cores ran one full and two gateway-only nodes each. Eight ran the simulator with three voters, and eight the generator. Each run began with empty disks, and used
`peak.yaml --cold-data 0 --hot-data 0.1 --warmup 90 --duration 45`, which is 3.8 GB. No run had a violation. The benchmark rated all six invalid, because the source's write p99 exceeded 20 ms.

| In this order | Seed | Confirmation p50 | p99 | The source's write p99 | Own share p50 / p99 | Cores | Network; disk bytes per source byte | First snapshot, s | Connecting, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 9511 | 73 | 909 | 240 | 24 / 856 | 23.8 | 11.4; 29.6 | 49 | 36 |
| 0.5.0 | 9511 | 103 | 204 | 32 | | 22.5 | 12.0; 29.6 | 38 | 25 |
| 0.6.0 | 9512 | 70 | 236 | 58 | 19 / 114 | 23.0 | 11.7; 30.7 | 53 | 32 |
| 0.5.0 | 9512 | 138 | 381 | 69 | | 21.6 | 12.8; 29.1 | 44 | 27 |
| 0.6.0 | 9513 | 58 | 145 | 34 | 15 / 47 | 22.2 | 11.5; 29.9 | 57 | 35 |
| 0.5.0 | 9513 | 118 | 389 | 75 | | 21.8 | 12.2; 27.6 | 35 | 25 |

- The median fell by 29 to 51%. The p99 follows the source's: the two pairs of runs with a similar source had 145 against 204, and 236 against 381.
- **0.6.0 uses 2 to 6% more cores at the peak.** We had expected fewer, from the 15% that it saved at a tenth. That saving was in timers and wake-ups, which do not grow with the load. The 26 cores of 0.4.0 were measured on other machines, and had hidden this.
- **The first snapshot of this small data set is 9 to 22 s slower**, and connecting all clients 5 to 11 s. The second is the cost of [pacing](../gateway/cost-of-reconnections.md#at-the-full-peak). We did not trace the first.
- The benchmark cannot join the traces of 0.5.0, so those runs have no own share.

**A slow source is multiplied.** In the first run, the stage `check` had 72% of the slowest 1%, with a p99 of 713 ms. If a round takes over 250 ms, a stream runs its own check, which is four commands in a row and reads its collections in sequence.
A source whose writes take 150 to 250 ms thus gave confirmations of 0.9 to 1.5 s. Letting that limit follow the source's latency, or giving the own check parallel queries, are the next things to try.

## Failures at the peak

The same machines and load, for 310 s after a warm-up of 60 s, with seed 9514 and `sdk_retry_delay_ms: 200`. Twelve further machines of 4 cores ran 48 processes of the shipped HAProxy configuration.
It is one run of 0.6.0, without violations, re-snapshots or a comparison with 0.5.0. The generator's scheduler was 7 ms late at p99, so it is not valid either. A fault hit all three nodes of a machine.

| Window | Others' p99 | All clients' p99 | That machine's clients, p50 / maximum | The source's write p99 |
|---|---|---|---|---|
| No fault, the first 30 s | | 371 | | 36 |
| A crash, 15 s | 406 | 573 | 463 / 2,053 | 25 |
| A pause, 15 s | 274 | 745 | 659 / 3,246 | 36 |
| A partition followed by a power loss, 15 s | 5,833 | 5,833 | 598 / 2,141 | 1,368 |
| Three machines restart, one every 35 s; 101 s | | 664 | | 112 |
| No fault, the last 20 s | | 1,311 | | 202 |

- These machines were noisy: without a fault, the p99 was higher than during the pause. In the first 30 s that time was in `spool`, `raft` and `evaluation`.
- The power loss's first ten seconds had a p99 of 2,056 in the first second, and under 400 after the fourth. The source then stalled for 5 s, and some streams' own checks took 5.3 s. We do not know whether the fault caused that stall.
- The service used 41 to 44 cores in the busiest second of each reconnection wave, and 24.6 in the last 20 s, after six minutes of load. Clients got 14,596 responses with status 429, and repeated those connections.

## The user's size

[On one machine](release-0.6.md#growth-with-the-data), only compaction had grown faster than the data. The run then used `peak-one-rule-set.yaml` without its second version, with `--shards 16 --warmup 120 --duration 480 --seed 9521`:
1,020,657,560 documents of 1,997 GB, 400,000 clients, 30,000 writes/s and 833 edits/s. The twelve rule sets of `peak.yaml` select 1.6 times as much, which these disks could not hold.

| Machines | Cores | Processes |
|---|---|---|
| 16 | 8 | A node with the roles `replicator` and `gateway`, and a gateway-only node |
| 256 | 1 | A node with the role `storage`, which holds three partitions. A machine has 25 GB of free disk, whatever its cores |
| 12 | 4 or 8 | The simulator, with one voter and ten routers |
| 8 | 6 | The generator |

We edited the roles in the output of `bench plan`, and removed the storage nodes from its `cluster.json`. **The benchmark's cores and bytes therefore omit the storage nodes.** All other settings were the defaults. It is one run.

### The first snapshot

No writes ran during it. It took 3,742 s until servable, which is 534 MB/s; the source allows 800.

| Minutes | GB at their end | MB/s |
|---|---|---|
| 0 to 29 | 1,236 | 720 |
| To 41 | 1,713 | 620 |
| To 50 | 1,910 | 400 |
| To 58 | 1,993 | 170 |
| To 62 | 1,997 | 17 |

- **The last 4% took 20% of the time.** A collection is divided once, into 128 sampled ranges, and an idle channel takes over none. So ever fewer channels read; the last four minutes ran at about the rate of one.
  Moving ranges to idle channels is the next thing to try. At the first half's rate, the snapshot would take 46 minutes.
- From minute 41 to 56, the workers logged about 10,000 warnings that the scan "may be divided unevenly", which we first took for failed attempts to divide it again. By the code, they are queries for the last key of a range that had
  outgrown its estimate, and each reached its limit of 1 s on the simulator. We did not measure their cost.
- The estimate of the remaining time uses the mean rate, so it said 1 to 10 s for the last six minutes.
- A storage node held 13 GB, which is 1.67 bytes for each source byte, as on one machine. Compactions took up to 9 GB more for a moment. The indexes took 110 GB, or 36 bytes for each document and copy.
- A replicator's resident memory reached 7.5 GB, and 8.5 GB with four logs. Status showed seven changes of a shard's leader in samples 30 s apart.

### The peak on that data

**The run had no violation, no re-snapshot and no full download** in 500,116 edits and 51 million checkpoints. The benchmark rated it invalid, because the source's write p99 was 62 ms. The 32 nodes with gateways used 22 cores.

| Window | Confirmation p50 / p99 | The source's write p99 | |
|---|---|---|---|
| All 480 s | 180 / 938 | 62 | |
| No fault, 44 s | 164 / 522 | 37 | |
| A storage node is killed and emptied, 15 s | 160 / 532 | 41 | |
| It refills, 135 s of it | 164 / 565 | 43 | It copied 12.3 GB in 290 s on its one core |
| A machine with a leader and 25,000 clients is killed and emptied, 15 s | 236 / 1,409 | 56 | The others' p99 was 1,376. The slowest of its own clients took 30 s, which is the workload's request timeout; there was no load balancer |
| It refills, 62 s | 206 / 778 | 90 | It copied 7 GB of indexes in about 60 s, and then led its shard again |
| `verify --replicas-only` runs, 90 s | 196 / 1,204 | 76 | |

The median is more than twice that of twelve streams on 3.8 GB. A confirmation waits for the slowest of 16 leaders on these machines, and 12,500 clients shared each leader's process. The report has no traces, so we could not divide that time.

**`verify` did not finish.** It reads one page at a time, and compared 1.5 million rows in 100 s, without a difference. A billion rows would take 19 hours, before the comparison with the source.
So the data was checked by the clients: each checked every row that it received, and about 50 clients of each generator process downloaded their whole slice. That covers about 0.4% of the cold documents.
Verifying several partitions at once, on their owners, would remove that limit.
