# Copies and messages at the peak

## Problem

With the traffic of `workloads/failover.yaml`, 36254ada used 32 cores at the peak against a target of 20. The aim was to remove the largest counts of messages and copies.
**About 1 core was removed, by an estimate from the two benchmarks below. The target is missed.**

## Counts

One run on twelve machines with 48 gateways had 30,000 writes, 826 confirmations, 790 reconnections and 55 bumps a second. Cores come from its thread counters and one profile. Counts with an asterisk
are calculated, or come from the feed benchmark at the same rates.

| Path | Count | Cores |
|---|---|---|
| Gateways' event loops | 81,000 checkpoints to clients a second, or 2.7 for each write | 5.7 |
| RPC event loops | 12,400 pushes, 3,700 messages of filter updates, 1,600 of probes and 720 of storage's reads a second*, besides Raft, spools and the reads of connecting clients | 6.2 |
| Evaluation and sequencing | Each write reaches about nine streams, and is compressed in 2.9* | 2.2, of which 1.05 compress |
| Index | 8.7 writes for each source write* | 1.8, half of it reads |
| Ratis's threads | Each entry takes three syncs, four messages and 23 wake-ups. About 40% were no-op entries | 2.5, some of it in the row above |
| Storage: apply, flushes, bucket compaction | 8.7 copies of a row for each write* | 1.6; 1.0; 0.5 |
| RocksDB's compactions | | 0.3 to 0.9, and 3 for one minute |
| The compiler | 48 processes, in their second minute of load | 1.5 |

The minute at 3 cores began 90 s into the load, and compressed with Zstandard. It is probably the one merge of the snapshot's `payloads`.

Three copies of 2.9 rows and 2.7 deliveries for each write follow from the rules and the promises. What can be removed without a change of those is spread over items of at most 0.3 cores.

## Kept

[Head reads share the next log entry](../cluster/shared-leadership-proofs.md), which saved 0.5 cores for four of the peak's eight logs with frequent connections.

The feeds were measured in one JVM on four cores: twelve leaders and 48 gateways with the real `FeedServer`, `FeedClient` and loopback RPC without TLS, at the peak's rates of operations, requests and reconnections.
The three builds alternated, for 10 s after 15 s. Cores exclude the compiler and the load generator.

| | Before (36254ada) | Removals go with the next update, and get no acknowledgement | And a feed without buckets is paced at 100 ms |
|---|---|---|---|
| Pushes a second | 12,400 in each run | 11,850; 11,830; 11,940 | 10,700 in each run |
| Messages of updates a second | 3,700 in each run | 2,200 in each run | 2,200 in each run |
| Wake-ups a second | 38,500; 38,800; 38,800 | 34,000; 33,600; 34,100 | 31,700; 30,700; 30,700 |
| Cores | 1.37; 1.42; 1.44 | 1.22; 1.22; 1.37 | 1.18; 1.18; 1.31 |

A gateway now receives a removed bucket's operations for up to a second longer. A gateway without a bucket of a stream sees a cutover request up to 55 ms later.

### All three changes in a cluster

An otherwise idle machine of 32 cores ran `workloads/failover.yaml` with `--scale-down --scale 0.05 --no-pinning --tls --warmup 30 --duration 20`, without faults, load balancer and writes of drawings, and with 200 manuals.
Mobile sessions lasted 25 s instead of 300, so about 400 clients connected each second: **half of the peak's reconnections with a twentieth of its writes**. No run had a violation.
The first pair waited for the host's cores.

| | Before (2e165db9) | After (0a3f3a52) |
|---|---|---|
| Cores, with the compiler | 8.43; 7.90; 7.63 | 7.39; 7.10; 7.07 |
| Confirmation p50, ms | 54; 43; 46 | 46; 46; 45 |
| Confirmation p99, ms, from 304 samples | 118; 65; 74 | 70; 80; 70 |

Traffic without reconnections, such as `workloads/peak.yaml`, gains only from the pacing of feeds without buckets. It was not measured.

## Not kept

| Option | Gain | Why not |
|---|---|---|
| Pacing all feeds at 95 ms instead of 45 | 6,600 pushes and 23,200 wake-ups a second, and 1.15; 1.09; 1.18 cores, in three later runs | Other users' writes would arrive up to 50 ms later |
| Bucket compaction examines one bucket for 32 operations instead of 8 | `LayoutBenchmark`, one run each: 16.2 to 15.5 µs an operation with 40 rows a bucket, and 18.5 to 16.7 with 8. That is 0.2 to 0.5 cores at the peak | The disk under churn grew by 4% and 21% |
| Larger early entries in streams without requests | About 90 entries a second, or 0.1 cores (calculated) | I expected four times that, but the threshold already grows with each uncommitted entry |
| One probe and one report for each peer instead of each stream | Not built | Their timers are aligned, so they already share a write and a wake-up |
| Computing an operation's partition once for all storage nodes | 0.06 cores in the profile | Too small for another cache |
| Replying to an append on Ratis's log thread | At most 0.3 cores in the profile | It needs reflection, and that thread would take the log's lock, which an appender holds while it waits for that thread's queue |

A profile on four saturated cores was no guide: it showed mostly fixed costs, and had too few reconnections to show the no-op entries.
