# Where the time goes at full size

## Questions for many machines

One machine of 32 cores holds a tenth of the peak's clients, or its writes without its clients. It cannot answer these:

1. Where does a confirmation's time go with 400,000 clients, 30,000 writes/s and twelve streams, and what do the machines do meanwhile?
2. Does one rule set follow 75,000 and 150,000 writes/s with 8 and 16 stream shards? One machine was saturated at 75,000.
3. Does slower pacing protect the other clients when a machine with 33,000 clients crashes?

## Method

Eight virtual machines of 8 cores ran one full and three gateway-only nodes each, because a process gets 20,000 descriptors. Eight more ran the simulator with three voters, and eight the generator.
The network is tunnelled: a round trip, r, takes at least 3 ms, and a pair of machines carries 53 to 64 MB/s. The load was `peak.yaml --cold-data 0 --hot-data 0.1`.
**The clients and rates are the user's, but the data is 3.8 GB instead of 2 TB.** A machine has 19 GB of free disk, so 2 TB would need several hundred.

Each figure is one run, and the benchmark rates all of them invalid, because the source's write p99 was 27 ms or more. Only the run that lost its position had violations. Machines were sampled from `/proc` every 10 s.

## The table

The peak with parallel key queries, for 45 s after a warm-up of 60 s. Times are in ms.

| Phase of a confirmation | Typical (p50) | Slowest 1% (p99) | Limit | How the limit is counted |
|---|---|---|---|---|
| Client to gateway and back | About 6 | Not matched in this run | 3 | r |
| Gateway to sentinel writer | 1.7 | 17 | 1.5 | r / 2 |
| Key queries, and the wait for the bump in flight | 24 | 59 | 14 | 3 r, because a router makes two calls of its own; half a write |
| The bump | 9.7 | 23 | 10.6 | The median of the application's own writes |
| Delivery to the first reader | 9.2 | 42 | 3 | The workload's mean delay |
| Reader to leader | 9.2 | 53 | 1.5 | r / 2 |
| Evaluation and checks | 1.1 | 10 and 72 | 0.5 | An estimate |
| Raft commit | 4.8 | 17 | 3.6 | r and a sync |
| Feed and socket | 1.6 | 14 | 1.5 | r / 2 |
| **The whole** | **72** | **219** | **39** | The median is 1.8 times the limit, and the p99 5.6 times |

| What the service's machines did | Share of their 64 cores | Lowest and highest machine |
|---|---|---|
| Computing in the service's processes | 40%, which is 25.3 cores against a roofline of 4 | 33%; 47% |
| Sending: the tunnel, interrupts and the rest of the kernel | 14% | 12%; 17% |
| Idle with a disk request outstanding | 1% | The disks were 15 to 25% busy |
| Idle otherwise, waiting for the source or a peer | 44% | 31%; 53% |

The 25.3 cores were: gateways 4.1, RPC 4.0, fetching and evaluation 4.2, RocksDB's flushes and compactions 3.0, Ratis 2.3, readers and spools 2.1, and the rest in threads of about a core or less.
Runnable threads waited for a core about 0.6 times as long as they ran.

| Why the slowest 1% were last | Share of their excess |
|---|---|
| Waiting for others: the source stalled for 60 to 120 ms | 46% |
| More work: those stalls made rounds overdue, and the streams checked the source themselves | 38% |
| Transfers between nodes, collections and the rest | 16% |

| Phase of a first snapshot | Half of the logs | 90% | The last | Limit |
|---|---|---|---|---|
| Twelve streams over 3.8 GB, which share one scan | 61.5 s | 61.8 s | 62.0 s | 15 s for one pass at the 250 MB/s that four routers can send |
| Eight shards over 30.3 GB | 88.8 s | 88.9 s | 90.0 s | 70 s at the 430 MB/s that six routers sent |

Snapshots have no long tail. During the larger one the machines were 52 to 82% busy, and wrote 2.5 GB/s to their disks for 430 MB/s from the source.

## The hard cases

| Case | Result | Cause | What was done |
|---|---|---|---|
| The peak, first run | **243 / 647 ms**, although a tenth took 21 / 38 | One union read six collections in sequence, a round trip each: 57 ms. 40% of the answers missed their round's deadline | [Parallel key queries](../source/rounds.md#at-the-full-peak): 72 / 219, on other machines of the same kind |
| A stall of the source | 100 ms became 300 to 460 | Each read became overdue | [A deadline that waits for a probe](../source/rounds.md#at-the-full-peak). Later runs had 94 / 239 on noisier machines, and 72 / 194 on twelve |
| A machine crashes | The others' p99 was 1.8 s, and 10.5 s with a profiler attached | 50,000 reconnections saturated the seven other machines | [Adaptive pacing](../gateway/cost-of-reconnections.md#at-the-full-peak) |
| All 400,000 clients connect to new processes | Leaders stepped down for 15 s | Every core was busy, 11 of 40 with compiling | Not measured again alone. With that pacing, twelve machines connected them in 40 s |
| 75,000 writes/s, 8 shards, the workload's 400 MB of retention | The readers lost their position. The re-snapshot was visible, and outlasted the drain, so every client had a violation | A reader takes all parts of its cursor from one router, and that pair of machines carried about 50 MB/s | Nothing. It needs a link of about 1 Gbit/s to each reader |
| The same with 8 GB of retention | The readers fell behind by half a second each second | The same | |
| The same with a router on each service machine, and one voter | **Followed: 92 / 279 ms**, own share 55 / 163, on 20.6 cores | `socket` took 16 ms, the wait for the slowest shard | |
| 150,000 writes/s, 16 shards, the same setup | The simulator accepted about 125,000 a second. Propagation took 0.7 / 3.3 s on 21.5 cores, and confirmations 7 s | The simulator's one voter was saturated, and each of its commands took 0.7 s | |
| 30.3 GB, 8 shards | 337 MB/s until servable, against 143 with one log in 0.4.0 | The routers' links, and then the cores | |

## What stands in the way

- **Latency.** 43 of the median's 72 ms are waits for the source, which has three sequential steps: key queries, the bump and its delivery. This network cannot show a p99 of 50 ms.
  Sending the key queries beside the bump would remove one step. A query could prove that it preceded the bump by also returning the sentinel's earlier counter. But PostgreSQL orders its log by commit, and not by
  visibility, so a key that is inserted again in that moment could be found and yet follow the bump. That would be an early answer, and it was not built.
- **Cores.** The profile is flat. Its largest items are row compression (1.0 cores, and 0.6 to decompress), index reads (0.9), index writes (0.8), the sends to clients (0.6) and the kernel's page cache under RocksDB (0.7).
  Reaching 10 cores needs less work for each write, which three logs and nine storage copies handle today. No local change that is left would give more than one core.
- **A crash.** The new leader serves after 0.4 s or more, and accepting 33,000 sockets and their tokens is not paced.

## A wrong measurement

With 32 nodes, no fast confirmation was matched with its trace, so the own share equalled the whole latency. The clocks' estimated offsets evidently exceeded the 2 ms that the matcher allowed.
With 50 ms and the nearest trace, a run with a crash had a median own share of 41 ms.
