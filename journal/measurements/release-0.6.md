# Release 0.6.0 against its targets

Each benchmark had an otherwise idle virtual machine of 32 cores (AMD EPYC) and 128 GiB, with JDK 17 and one disk. Nodes had fsync, three copies and default settings.
Semicolons separate runs, latencies are in ms, and `a / b` is p50 / p99 for clients on a data-centre link. Release 0.5.0 is 06f8aff. Each release ran its own `bench` and simulator.
*Host wait* is the time for which the machine's virtual CPUs waited for their host, summed over a whole script. Own share excludes the stage `round` since 0.6.0, so it does not compare releases.

## A tenth of the peak

Commit f2295cda alternated with 0.5.0 on the simulator. No run had a violation or was invalid. The runs of 0.6.0 met the workload's limits, and those of 0.5.0 did not.

```sh
bin/sentinel-sync bench --workload workloads/peak.yaml --scale-down --cold-data 0 --hot-data 0.1 --warmup 40 --duration 40 --seed 9400 # Then 9401 and 9402.
```

| | 0.6.0 | 0.5.0 | Ratio of medians | Target | Met |
|---|---|---|---|---|---|
| Confirmation p50 | 19.8; 19.1; 18.4 | 36.1; 34.8; 37.4 | 0.53 | 17 | **No** |
| Confirmation p99 | 37.4; 38.4; 36.4 | 70.1; 55.6; 64.5 | 0.58 | 28 | **No** |
| Cores | 3.96; 3.73; 3.71 | 4.17; 4.24; 4.46 | 0.88 | 2.0 | **No** |
| Network bytes per source byte | 8.8; 8.8; 9.7 | 11.1; 10.8; 10.6 | 0.81 | 7 | **No** |
| Disk bytes per source byte, with the simulator's | 34.8; 36.0; 36.0 | 36.5; 37.4; 36.6 | 0.98 | 14 | Not shown |
| Sentinel writes/s | 82; 83; 83 | 148; 148; 147 | 0.56 | 300 | Yes |
| Propagation p50, all collections | 50; 50; 49 | 42; 42; 41 | 1.2 | | |
| Its p99 | 807; 926; 803 | 791; 897; 803 | 1.0 | | |
| The source's write p99 | 9.0; 8.6; 8.3 | 14.0; 9.3; 10.2 | | | |
| Host wait, s | 3; 3; 1 | 1; 2; 9 | | | |

The first working version, 74d2f33, ran once, and f2295cda after it, with `--scale-down --scale 0.05 --cold-data 0 --warmup 25 --duration 25 --seed 9410`. That is 20,000 clients and 1,500 writes/s.
Neither had a violation, and both missed only the workload's limit of 2.6 cores. The first version has no reads of the catalog before an answer.

| | Confirmation | Cores | Propagation, all collections | First snapshots, s | The source's write p99 |
|---|---|---|---|---|---|
| 0.6.0 | 17.7 / 35.6 | 3.22 | 54 / 860 | 59 | 9.2 |
| 74d2f33 | 11.8 / 36.9 | 4.46 | 42 / 96 | 74 | 12.7 |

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

## Failures

Commit 058cb4cb ran `workloads/failover.yaml --scale-down` three times, with the seeds 9200 to 9202: five nodes of two cores, 40,000 clients, the shipped HAProxy and `sdk_retry_delay_ms: 200`.
**Release 0.5.0 ran it only once,** with 9200. No run had a violation, and all missed the workload's limits. The source's write p99 was 11; 11; 15, and 13 for 0.5.0. The host wait was 6; 24; 129 s, and 13 s.
Each figure is the p99 in the 15 s around the fault.

| Fault | Clients | 0.6.0 | 0.5.0 | Target | Met |
|---|---|---|---|---|---|
| The node with most clients is destroyed | All | 1,393; 557; 856 | 2,638 | 1,200 | In two runs |
| | Of other nodes | 121; 94; 387 | 210 | | |
| Its replacement fills, for 30 s | All | 89; 65; 75 | 109 | 100 | Yes |
| The sentinel writer loses power | All | 1,442; 983; 1,466 | 2,736 | 1,200 | In one run |
| | Of other nodes | 317; 194; 508 | 305 | 500 | In two runs |
| A stream's leader pauses for 8 s | All | 2,753; 1,974; 123 | 21,365 | 1,200 | In one run |
| | Of other nodes | 995; 481; 82 | 20,447 | 500 | In two runs |
| The node with most clients crashes | All | 6,160; 3,637; 8,847 | 7,274 | | |
| | Of other nodes | 1,761; 598; 3,113 | 1,827 | 200 | **No** |

The crash is now the worst case. Clients stay where they reconnected, so after three faults the busiest node probably has far more than a fifth of them; their number was not recorded.
The gateways refused 8,898; 13,879; 18,968 streams with 429. The 16,872 refusals with 503 of 0.5.0's run did not recur in that quantity: no run of 0.6.0 had more than 300.

**Two measurements spoiled each other.** The runs were extended to 265 s. From second 240, the node that led most streams ran on one core for 20 ms of every 100 ms, for 25 s.
But the rolling restart, which was planned to end at 225 s, had not ended in the runs of 0.6.0. So they give no figure for the rolling restart, and only an upper bound for a slow leader.

| A leader at 0.2 cores: the other nodes' clients | 0.6.0 | 0.5.0 |
|---|---|---|
| The first 5 s | 305 / 21,278; 4,260 / 11,693; 618 / 18,643 | 2,359 / 27,748 |
| The next 19 s | 1,581 / 18,088; 107 / 3,490; 676 / 15,925 | 3,391 / 20,447 |

The node led five or six streams before, and none after the 25 s, in both releases. No run was back to normal within 5 s.

Commit f2295cda then ran that workload once with the rolling restart as its only fault, for 100 s and with the seed 9420. The restart took 124 s, so its end had no load.
Confirmations were 27 / 401 and at most 1,430, which **misses** the target of 150. The run was valid and had no violation; the source's write p99 was 11.

**The runs for a lost zone had violations, and do not count.** The same workload ran on three nodes of four cores, one of which lost power and stayed down, with a drain of 20 s.

| | `no_lost_answer` | `final_convergence` | Streams refused with 429 | The surviving nodes' clients | The source's write p99 |
|---|---|---|---|---|---|
| 0.6.0 | 235; 248 | 7,958; 7,589 | 280,103; 424,464 | 68 / 18,743; 65 / 8,159 | 11; 12 |
| 0.5.0 | 249 | 8,005 | 226,561 | 10,355 / 23,593 | 11 |

The setup was probably too small: a process had 20,000 file descriptors, so two nodes cannot admit 40,000 clients, and about 8,000 never reconnected. Commit f2295cda then ran the same with 28,000 clients, which two nodes can admit, and had no violation.
On an otherwise idle development machine of 32 cores, the surviving nodes' clients had 18 / 73, and the run passed. On the same machine under other load they had 909 / 8,637, in an invalid run with a write p99 of 170.

## Stream shards on one machine

Commit 058cb4cb ran `workloads/full-writes.yaml --tls --processes 3 --cold-data 0 --hot-data 0.5 --warmup 20`, once for each number of shards, with the seed 9300 plus that number.
The write rate rose in four steps of 10 s, and the drain was 25 s instead of 60. The host wait was 29 s in all. Each cell has the confirmation, the own share's p99 and the service's cores.

| Writes/s | 1 shard | 2 | 4 | 8 | The source's write p99, in that order |
|---|---|---|---|---|---|
| 29,000 | 27 / 49, 20, 5.3 | 32 / 56, 30, 6.5 | 30 / 58, 29, 7.3 | 32 / 70, 35, 8.4 | 15; 15; 17; 17 |
| 44,000 | 34 / 67, 29, 6.4 | 41 / 94, 47, 8.0 | 36 / 75, 35, 9.0 | 37 / 74, 37, 9.5 | 21; 24; 22; 21 |
| 58,000 | 43 / 87, 38, 8.0 | 46 / 118, 76, 9.7 | 47 / 145, 68, 11.0 | 42 / 80, 36, 11.2 | 23; 27; 34; 24 |
| 73,000 | 1,671 / 4,162, 3,604, 10.7 | 70 / 248, 148, 11.7 | 68 / 257, 226, 12.8 | 79 / 215, 89, 13.2 | 1,163; 65; 37; 49 |

The runs with 2, 4 and 8 shards had no violation, and are invalid for the source's write latency. **The run with one shard had 1,137 violations.** The first was of `final_convergence`, for a client without any checkpoint;
the kinds of the others were not kept. The overload of the last step probably outlasted the drain, but that was not diagnosed.
Commit f2295cda repeated that run with a drain of 180 s, on a machine under other load. The overload was far worse, with a write p99 of 72 s and only 63% of the writes offered, and the run had no violation.

The target of 75,000 writes/s with an own share under 100 ms is not shown: eight shards held 73,000 for 10 s of an invalid run. The steps are too short to show a sustained rate.
One shard keeps up with the third step, so one machine cannot show the target of 3.2 for four shards.

To time a failover, four clusters of three nodes ran at once, on eight cores each, with a tenth of that workload's writes and 100 edits/s. A leader was killed. All four runs had no violation, and are invalid for the source's write latency.

| Shards | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| The other nodes' clients, p99 | 1,475 | 979 | 1,286 | 1,335 |
| Their maximum | 1,592 | 1,340 | 1,446 | 1,562 |
| The source's write p99 | 35 | 26 | 37 | 48 |

The stall does not grow with the shards. These clusters were short of CPU, with a p50 of 61 to 132 ms. The host wait of this and the next two sections was 41 s.

## A staged change

The same commit ran `workloads/snapshots.yaml --cold-data 0.3 --seed 9330` once, on five nodes, with one stream that did not read `closed_orders`. Under 3,000 writes/s, the admin API then added a sync stream on that collection, to which no client subscribed.

| Measure | Result |
|---|---|
| Scanned | 1,469,588 documents and 2.94 GB, which is the size of that collection |
| From the deployment to the switch | 45 s |
| Confirmations before | 18 / 30 |
| Confirmations meanwhile | 27 / 73, and at most 332 |
| Full downloads, or repeated operations | None |
| The source's write p99 | 13 |

These figures are within the targets. But the run **failed with one violation** of `no_silent_resnapshot`: the benchmark did not make the deployment, and reported the scan, which status shows under `staging`, as one without a snapshot.

## Clients per core, and an idle client

The same commit and 0.5.0 ran `workloads/one-bucket.yaml --scale 2.5 --warmup 30 --duration 30 --seed 9320` once, at the same time, on 16 cores each. That is 50,000 clients on the simulator. Neither had a violation.

| | Confirmation | Cores | Clients per core | The source's write p99 | Verdict |
|---|---|---|---|---|---|
| 0.6.0 | 20 / 54 | 2.10 | 23,800 | 19.6 | Passed |
| 0.5.0 | 32 / 85 | 1.94 | 25,800 | 23.0 | Invalid |

That is 24 times the 1,010 of [the peer](peer-comparison.md), and not 35. The method differs from that comparison's, which used MongoDB, 60,000 clients and four cores, and the peer did not run again.

One node with `-Xmx1g` and no TLS went from 2,000 to 14,000 idle HTTP clients with six buckets each. For each client it grew by 6.2 KiB of live heap and 10.7 KiB of resident memory, or 13.0 KiB after a full collection at both ends. The target is 16 KiB.
