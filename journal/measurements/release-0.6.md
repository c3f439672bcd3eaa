# Release 0.6.0 against its targets

Each benchmark had an otherwise idle virtual machine of 32 cores (AMD EPYC) and 128 GiB, with JDK 17 and one disk. Nodes had fsync, three copies and default settings.
Semicolons separate runs, latencies are in ms, and `a / b` is p50 / p99 for clients on a data-centre link. Release 0.5.0 is 06f8aff. Each release ran its own `bench` and simulator.
*Host wait* is the time for which the machine's virtual CPUs waited for their host, summed over a whole script. Own share excludes the stage `round` since 0.6.0, so it does not compare releases.

## Growth with the data

Commit fec2aff6 ran `workloads/snapshots.yaml` with one stream of four shards, six nodes (a heap of 3.2 GiB and a cache of 2 GiB each) and a simulator with one voter.
The number of clients set the size, at 5 MB each; the 3,000 writes/s began after the snapshot. About 50 s later, one node was destroyed and started again empty.
The disk had 85 GB free, which limited the sizes. Each column is one valid run without a violation.

| Source, GB | 5.1 | 10.1 | 20.1 |
|---|---|---|---|
| Until servable, s | 34 | 80 | 207 |
| The same in MB/s | 150 | 126 | 97 |
| Bytes written to the disk meanwhile, per source byte | 3.7 | 5.0 | 6.6 |
| The same in MB/s | 560 | 640 | 640 |
| CPU time of compactions meanwhile, s | 1 | 38 | 217 |
| Compactions end, s after servable | 14 | 13 | 0 |
| Peak of the disk use, per source byte | 2.3 | 2.1 | 2.0 |
| Logs at that peak, GB | 4.1 | 3.4 | 2.4 |
| Three copies of the rows 40 s later, per source byte | 1.65 | 1.65 | 1.67 |
| The same of the indexes | 0.063 | 0.062 | 0.062 |
| Logs then, GB | 0.18 | 0.20 | 0.18 |
| Live heap of a node then, MB | 166 to 188 | 162 to 204 | 152 to 210 |
| Highest resident memory of a node, MiB | 4,181 | 4,225 | 4,305 |
| Refill, from the start of the process | 1.4 GB in 6 s | 2.8 GB in 7 s | 5.6 GB in 11 s |
| Longest confirmation around the destruction | 1,856 | 1,924 | 2,508 |
| The source's write p99; host wait in s | 15; 40 | 12; 5 | 14; 22 |

Space, memory and refills grow at most linearly. **Compaction grows faster:** each doubling adds about 1.5 written bytes per source byte.
Extrapolated by doublings, 2 TB on twelve nodes would write about 15 bytes per source byte.
The shards' leaders changed during each snapshot: status showed 3, 4 and 7 different assignments, which include those during the first elections.

The constant write rate suggested that the one disk, which all six nodes shared, was the limit. `dd` with a final sync reached 374 MB/s on another such machine.
So the snapshots ran again on tmpfs. **These runs have no durable disk, and only show the other limits.** None had a violation.

| Shards | Source, GB | Until servable, s | MB/s | In mid-scan, MB/s | The service's CPU time, s | The simulator's |
|---|---|---|---|---|---|---|
| 1 | 5 | 20.7 | 240 | 330 | 415 | 84 |
| 2 | 5 | 20.2 | 250 | 395 | 418 | 85 |
| 4 | 5 | 26.5 | 190 | 220 to 300 | 579 | 121 |
| 8 | 5 | 18.4 | 270 | 340 to 440 | 414 | 90 |
| 4 | 20 | 73.5 | 270 | 235 to 325 | 1,642 | 198 |

The runs with four shards had a host wait of 127 s, and the others of 12 s. The CPU times include the start of the JVMs. Without the disk, the rate does not fall with the size.
Shards gain little on one machine, because about 25 of its 32 cores are then busy.

## A tenth of the peak on MongoDB

Commit 1cd9214b alternated with 0.5.0. The source was three untuned members of MongoDB 7.0 on the service's disk, started again for each run. No run had a violation.
On MongoDB, the benchmark does not rate a run invalid for the source's latency. Only the second run of 0.6.0 met the workload's limits.

```sh
bin/sentinel-sync bench --workload workloads/peak.yaml --scale-down --no-pinning --cold-data 0 --hot-data 0.1 --warmup 40 --duration 40 --seed 9100 --source-uri "$URI" # Then 9101 and 9102.
```

| | 0.6.0 | 0.5.0 |
|---|---|---|
| Confirmation p50 | 24.4; 20.0; 20.7 | 23.9; 19.7; 22.4 |
| Confirmation p99 | 135; 49; 85 | 150; 88; 109 |
| Stage `raft`, p99 of the service's histogram | 8; 6; 8 | 17; 8; 8 |
| The same from traces | 5.8; 4.9; 5.3 | 14.7; 4.8; 4.4 |
| Cores | 4.04; 3.60; 3.66 | 4.22; 3.73; 4.00 |
| Network bytes per source byte | 9.4; 9.7; 9.8 | 11.0; 11.1; 10.7 |
| The source's write p99 | 91; 29; 66 | 120; 61; 90 |
| Host wait, s, with the next three sections | 187; 9; 7 | 16; 4; 26 |

The stage `raft` meets its target of 10 ms. But 0.5.0 did not repeat its earlier 37 to 49 ms, so this shows no gain. The confirmation's p99 follows the source's write p99 in both releases.

## Many streams

This and the next two sections alternated the same two commits. They used scripts with a small client instead of `bench`. That client checks that each confirmation contains its edit, and none lacked it; the full checker did not run.
Two scripts ran at a time, each on 16 cores of its own: this one beside the 100 idle rule sets, and the bulk update beside the 40 idle nodes.

Three nodes with the compiler C1 only read 100 collections of the simulator, with 300 clients and 20 edits/s. Each figure covers 15 s, so a p99 rests on about 300 samples. The mean write took 4 to 5 ms.

| | Rule sets | p50 | p99 | Threads of a node | Cores | Source commands/s |
|---|---|---|---|---|---|---|
| 0.6.0 | 1 | 25; 24; 23 | 36; 37; 36 | 145; 145; 145 | 0.71; 0.73; 0.72 | 320; 326; 366 |
| | 12 | 26; 27; 28 | 38; 43; 46 | 281; 288; 285 | 1.71; 1.79; 1.75 | 466; 470; 452 |
| | Ratio of medians | 1.1 | 1.2 | **2.0** | **2.4** | |
| 0.5.0 | 1 | 80; 67; 69 | 126; 102; 100 | 126; 125; 125 | 1.18; 0.98; 1.02 | 1,670; 1,760; 1,740 |
| | 12 | 83; 77; 85 | 162; 163; 206 | 291; 288; 286 | 2.77; 2.69; 2.88 | 2,380; 2,600; 2,210 |
| | Ratio of medians | 1.2 | 1.6 | 2.3 | 2.7 | |

The target is 1.5 for each ratio. The p99 meets it, and threads and cores miss it. The ratio of threads fell only because one rule set has more threads than before.

## Idle

The nodes used C1 only, and had no clients or writes.

| | | Cores | Messages/s | Threads of a node | Target, cores |
|---|---|---|---|---|---|
| 100 rule sets on three nodes and MongoDB | 0.6.0 | 3.23; 2.94; 2.74 | 10,700 | 1,150 | 1, **missed** |
| | 0.5.0 | 3.72; 3.26; 3.42 | 15,700 | 1,350 | |
| Twelve on 40 nodes and the simulator | 0.6.0 | 6.89; 6.68; 6.46 | 24,400 | 106 | 2, **missed** |
| | 0.5.0 | 6.76; 6.10; 6.63 | 25,000 | 103 | |

## Bulk update

Four concurrent `updateMany` changed 3,000,000 small documents on one member of MongoDB 7.0, in 52 to 62 s. Three nodes confirmed 8 edits/s in each of two rule sets, with a mean write of 6 to 8 ms.
The table has the rule set that reads the collection; the other was within 3% of it. MongoDB used 10.5 to 11 of the 16 cores, and the service 3.3 to 3.7.

| | p50, s | p99, s |
|---|---|---|
| 0.6.0 | 2.2; 3.0; 3.0 | 3.3; 4.1; 3.5 |
| 0.5.0 | 5.5; 4.3; 3.1 | 7.4; 5.9; 3.6 |

The median p50 is 0.69 of 0.5.0's, which **misses** the target of a quarter.
