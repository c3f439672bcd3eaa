# The figures of releases 0.1.0 and 0.2.0

This was the manual's page at release 0.2.0. [Performance](../../docs/performance.md) has the current figures.

Unless stated, all figures come from runs with fsync, three copies, default node settings and no violation. Values separated by semicolons
are separate runs; a single value is a single run. A *confirmation* lasts from the source's acknowledgement of an edit to the
covering checkpoint on a tablet with a data-centre link. *Peak* is `workloads/peak.yaml`: 400,000 tablets, 30,000 writes/s,
833 confirmations/s and twelve streams. The largest data set was 120 GB, so everything about 2 TB is extrapolated.

## Targets

| Measure | Target | Measured | Met | Setup |
|---|---|---|---|---|
| Confirmation at peak, p99 | 50 ms | 112 ms with a tenth of the hot documents, 249 ms with half | **No** | Fleet |
| Confirmation at a tenth of peak, p99 | 20 ms | 27; 82; 40 ms | **No** | Tenth |
| A machine crashes at peak: others' p99 | 300 ms | 1.8 s | **No** | Fleet |
| Propagation at peak, p99 | 150 ms | 187 ms | **No** | Fleet |
| Cores at peak | 16 | 29.5 to 33.2 | **No** | Fleet |
| A stream's outage at peak without a re-snapshot | An hour in 100 GB | 5 minutes, at 49 GB an hour | Partly shown | Fleet |
| The source's CPU per write | 80 µs | 145 µs | **No** | MongoDB |
| Catch-up of one stream | 160,000/s | 108,000/s | **No** | Bulk |
| First snapshot of one; twelve streams | 150; 400 MB/s | 117; 170 MB/s | **No** | Snapshots |
| Re-snapshot of one; twelve streams | 700 MB/s | 600; 500 MB/s | **No** | Snapshots |
| Disk per copy after a snapshot, over the rows | 0.55 | 0.53 | Yes | [Journal](../storage/storage-cost.md) |
| Refilling an empty node | 70% of the network | 43% | **No** | [Journal](../storage/repair-rate.md) |
| Twice the peak on 24 machines | The same latency | Not measured | | |

These were measured on 0.1.0 only. [The journal](full-scale.md) has its runs at the peak, whose simulator had one voter.

| Measure | Target | Measured | Met | PowerSync 1.32.4 |
|---|---|---|---|---|
| Source failover of 5 s at peak, max | 8 s | 5.9 s | Yes | |
| Load per core against PowerSync ([Comparison](#comparison)) | 20 times | 35 times, worst run 32 | Yes | 1 |
| Resident memory per idle tablet, on one node with 2,000 to 14,000 | 16 KiB | 9.4; 12.2; 13.0 KiB. With TLS, 15 to 18 KiB | Yes | 63 to 71 KiB |
| 60% of the peak's tablets return in 60 s after 2 minutes: current, p99 | 10 s | 1.1 s | Partly shown | |
| The same: others' confirmation, p99 | 100 ms | 217 ms | **No** | |
| A new tablet's download ([Churn](#churn)), over the live rows | 1.2 | 1.16 | Yes | |
| Cores per peak load on 3, 6 and 12 machines | Within 20% | 29.0, 27.9 and 27.0 | Yes | |

## Fleet

Twelve virtual machines of 8 cores (AMD EPYC) and 32 GiB, each with one full and two gateway-only nodes, plus seven for a simulator with three voters and
ten for the generator. JDK 17, default settings, mutual TLS between nodes and none for tablets. The network is tunnelled, with a median round trip of 2 to 3 ms.
The commands are in [Benchmarking](../../tools/bench/README.md#several-machines), with `--cold-data 0` and `--hot-data 0.1` or `0.5`; all hot documents did not fit the disks.

Each column is one run on machines of its own, while other such clusters ran on the same provider. **The benchmark accepts none of them**, because the source's write p99 exceeded 20 ms.

| | 0.1.0 (f8019b9) | ebeafca | ebeafca |
|---|---|---|---|
| Hot documents; seconds | A tenth; 70 | A tenth; 70 | Half; 300 |
| Confirmation p50 / p99 / p99.9, ms | 44 / 83 / 120 | 51 / 112 / 170 | 58 / 249 / 449 |
| The source's write p99, ms | 31 | 38 | 126 |
| Cores | 25.8 | 29.5 | 33.2 |

With half of the hot documents, the source caused 57% of the slowest 1%'s excess, and compactions 15%. [The journal](confirmation-path.md) has each stage and its limit.

| Fault at peak, with a tenth of the hot documents and no load balancer | Result |
|---|---|
| One machine crashes | In 15 s, the other machines' clients had a p99 of 1.8 s and a maximum of 2.9 s |
| Two machines lose power for 20 s | No re-snapshot. Confirmations took up to 90 s. A minute later two other nodes filled their disks of 8 GB and stopped, so the run ended with unanswered requests and clients that had not converged |
| Two machines, a majority of three streams, are down for 5 minutes | No re-snapshot. The streams then caught up at 30,000 to 70,000 events/s, and the other streams lagged by up to 27 s |
| A rolling restart, one node every 25 s, that starts during that catch-up | **Every stream re-snapshotted** |
| One regional stream is paused for 60 s (earlier commits) | It caught up at 229,000; 167,000 source events/s |

[The journal](../replication/ingest.md#at-the-peak) has these runs. The peak has not held [behind HAProxy](../../docs/load-balancer.md).

## MongoDB

**The peak does not hold on MongoDB 7.0.34 with three members of 8 cores.** With no service attached, the primary executed 30,000 writes/s at 84% of its CPU, with
a median latency that rose to 280 ms. The readers' limit is an estimated 20,000 writes/s. These runs therefore have half of the peak's writes, with all
400,000 clients, 833 edits/s and twelve streams, for 300 s after a warm-up of 30 s.

| At 15,000 writes/s, one run each | With spools | 0.1.0 (f8019b9) |
|---|---|---|
| Violations | 0 | 541,141 of `no_lost_answer` and `final_convergence` |
| Re-snapshots | 0 | 9, after 181 s |
| Confirmation p50 / p99 / max | 115 ms / 9.4 s / 16.7 s | Most edits were never confirmed |
| An edit's own write, p50 / p99 | 29 ms / 5.4 s | 215 ms / 537 ms |
| The source's CPU for the service's connections, per write (target 80 µs) | 145 µs, for two [split](../../service/ingest/README.md#on-mongodb) readers | 171 µs, with lagging cursors and scans |
| Cores of the primary; of each secondary | 4.5; 4.2 and 4.6 | 6.2; 2.1 and 2.4 |
| The service's cores | 21.8 | 28.4 |

The tail of the first run comes from a stall of the source around second 0, in which writes took 7 s, and from the 25 s in which the readers caught up.
After that, the median of single seconds stayed at or below about 1 s.

The machines are those of [Fleet](#fleet), with the replica set and a relay of 2 cores instead of the simulator. `bench plan` wrote the configuration, from `workloads/peak.yaml`
with its writers' rates scaled to 14,168/s and `--cold-data 0 --hot-data 0.1`. No JVM option was set, and TCP used CUBIC without slow start after idle. The members had already
taken several minutes of writes, and the run with spools came first. [Benchmarking](../../tools/bench/README.md#mongodb-and-other-servers) describes the CPU figures, and
[the journal](mongodb-at-peak.md) the bottlenecks.

## Tenth

One machine of 32 cores (AMD EPYC), five nodes pinned to two cores each, JDK 17. The two builds ran alternately. In the second pair the host withheld much CPU time, and
the source's write latency made the run of a764a57 invalid.

```sh
sed -E 's/documents_per_owner: (3|6|8|50)0$/documents_per_owner: \1/' workloads/peak.yaml > reduced.yaml
bin/sentinel-sync bench --workload reduced.yaml --scale-down --cold-data 0 --warmup 40 --duration 45
```

| Commit | Confirmation p50, ms | p99, ms | Own share p99, ms | Propagation p99, ms | Cores |
|---|---|---|---|---|---|
| a764a57 | 12.9; 16.5; 15.7 | 27; 82; 40 | 19; 48; 26 | 118; 125; 116 | 3.66; 4.55; 4.33 |
| 0.1.0 (f8019b9) | 12.2; 34.0; 14.8 | 32; 86; 43 | | 164; 180; 168 | 2.83; 4.06; 3.65 |

Other workloads and overload are in [the journal](../gateway/overload.md).

## Bulk

The same machine and commits, alternately, with three nodes and documents of 1 KB. A phase ends when every storage copy has applied it; operation counts
are checked. For a764a57, `--pause-streams` builds the backlog in the spools. With the backlog in the source, its catch-up was 39 to 51% slower than that of 0.1.0, on a busy host.

| Commit | Snapshot, MB/s | Re-snapshot, MB/s | Catch-up, thousand updates/s |
|---|---|---|---|
| a764a57 | 105; 108; 111 | 579; 615; 557 | 109; 108; 108 |
| 0.1.0 (f8019b9) | 89; 122; 110 | 236; 292; 316 | 119; 146; 148 |

```sh
java -cp 'tools/commands/target/lib/*:testing/integration/target/test-classes' io.sentinelsync.integration.replication.ReplicationBenchmark \
  --directory /tmp/bulk --documents 2000000 --updates 600000 --rounds 1 --no-verify
```

## Snapshots

`workloads/snapshots.yaml`, and the same with one stream: 10 GB on twelve virtual machines of 8 cores with a heap of 4 GB, and a source limited to 800 MB/s.
These are single runs with no violation, but the simulator's voters were too small, so their reports are marked invalid for its write latency.

| Measure | One stream | Twelve streams |
|---|---|---|
| First snapshot, until servable | 86 s: 117 MB/s of source | 58 s: 170 MB/s of source, for 1.4 rows a document |
| Re-snapshot under 3,000 writes/s | 16.6 s: 600 MB/s | 20 s: 500 MB/s |
| Bytes read over the collections' bytes, first snapshot and re-snapshot | 1.00 and 1.03 | 1.11 and 1.05 |
| No checkpoint after a collection of 200 documents is replaced | 0.46; 0.42; 0.40 s | |

With 120 GB in one stream on thirty machines and 3,000 writes/s, one run of 0.2.0 took 1,253 s for the first snapshot (95 MB/s) and 170 s for a re-snapshot (705 MB/s).

A re-snapshot reads at the source's limit except for a few seconds at its start and end. [The journal](../replication/shared-scans.md) has the limits of a first snapshot.

## Large stream

`workloads/large-stream.yaml` at commit 5746ff5: documents of 400 bytes, three machines, 1 GB of heap and 512 MB of cache each.

| Documents | Disk per node | Snapshot per document | Re-snapshot per document | Peak resident memory |
|---|---|---|---|---|
| 2 million | 0.7 GB | 12.8 µs | 7.0 µs | 1.6 GB, with the cache not full |
| 20 million | 7.2 GB | 9.8 µs | 7.4 µs | 2.5 GB |

[Sizing](../../docs/sizing.md#snapshot-and-repair-times) extrapolates to 2 TB. In `workloads/huge-buckets.yaml`, a bucket of 5 million rows downloads in 22 to
31 s in bounded memory, but other tablets are not shown to be unaffected: a global bucket raised their p99 from 36 to 87 ms.

## Churn

`workloads/churn.yaml --scale-down --scale 0.05 --nodes 3` for an hour on one machine of 8 cores, at commit cd07af6, with 1 GiB of
heap and 2 GiB of cache per node. The values are those of the node with the most memory.

| Minute | 11 | 21 | 31 | 41 | 51 | 61 |
|---|---|---|---|---|---|---|
| Resident memory, MiB | 1,631 | 2,310 | 2,898 | 3,478 | 3,696 | 3,791 |
| Storage, MiB | 473 | 497 | 542 | 578 | 615 | 644 |
| Of which resume data, MB | 13 | 26 | 39 | 52 | 65 | 79 |

Memory levels off once the cache is full, though it still rose 3% in the last ten minutes. Resume data takes 14 bytes per operation.
The rest of the storage grows with the data, which this workload takes from about 200,000 to 283,733 rows: an estimated 250 to 380 MB.

## Comparison

`workloads/one-bucket.yaml` against MongoDB 7.0.34, on virtual machines of 8 cores with each service pinned to 4. PowerSync's
storage is one `mongod`, counted among its cores. The [journal](peer-comparison.md) has its tuning and every asymmetry.

| | sentinel-sync | PowerSync 1.32.4 |
|---|---|---|
| Highest repeated load | 60,000 tablets, the generator's limit | 4,000 tablets |
| Confirmation p99 there, ms | 134; 145; 157; 200 | 709; 991; 1,270; 1,294; 1,352 |
| Cores there | 1.62; 1.70; 1.71; 1.83 | 3.93 to 3.98 |
| 2,000 tablets: p99, ms | 17; 20; 23 | 512; 545; 598 |
| 2,000 tablets: cores | 0.60; 0.67; 0.76 | 3.31; 3.31; 3.32 |
| Longest confirmation after `kill -9`, s | 0.3 with 1,000 tablets, 2.1 with 20,000 | 56; 57; 82; 84 with 1,000 |
| Snapshot, MB/s | 17; 19; 23 on 3.8 cores | 6.3; 6.4; 7.9 on 1.5 cores |
| Catch-up, updates/s | 15,600; 22,000; 22,500 | 6,100; 6,400; 8,200 |
