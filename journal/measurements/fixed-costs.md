# Fixed CPU costs and the stages of a confirmation

## Problem

A tenth of the peak met its latency limits on a quiet machine of 32 cores, but used 5.0 cores against a limit of 4.2. A fiftieth
still used over 4 on slower processors, so most of the cost did not depend on the load.

## Method

The *small peak* is the peak workload with `--scale-down --scale 0.02 --cold-data 0 --no-pinning --duration 40`, three source
nodes, and 4 to 50 documents per owner: 8,000 tablets, 600 writes/s, twelve streams, five nodes, JDK 17. It shared a virtual
machine of 8 cores with the source and the generator. That machine was 65 to 90% busy, so latencies include waiting for a core, and
a p99 rests on 210 samples. Repeats differ by about 5% in CPU. Every completed run had zero violations.

| Alternated, one machine | Cores | Confirmation p50, ms | p99, ms | Propagation p99, ms |
|---|---|---|---|---|
| Before (e5e1357) | 4.51; 4.26; 4.62 | 34; 33; 53 | 241; 106; 157 | 135; 114; 145 |
| After (19b4483) | 2.55; 2.58; 2.77 | 14; 14; 18 | 37; 36; 50 | 181; 181; 181 |

"After" includes the [paced feeds](full-scale.md), with which propagation became slower.

## Changes

| Change | Its own gain |
|---|---|
| [JVM options](jvm-options.md) | Compiler threads: 1.2 to 0.3 cores |
| `FetchPacer`: a cursor is read every 20 ms, and every 2 ms while a barrier or an announced request is on its way | Fetch threads: 0.94 to 0.50 cores. No gain is expected at the full peak, where a request is almost always on its way |
| Storage polls every 120 ms instead of 40 | Storage and feed read threads: 0.38 to 0.24 cores. A connecting tablet can wait 80 ms longer |
| Compaction examines buckets every 800 ms instead of 200 | 0.22 to 0.11 cores. A pass over an idle store takes four times as long |
| No heartbeat only to announce a commit | I/O threads: 0.60 to 0.52 cores, measured together with the storage polls |
| `KeyFilter`, a Bloom filter in front of the document index | Index reads: 0.25 cores at 600 writes/s before, 0.19 at 1,200 writes/s after, on different machines |
| One compaction thread on a node of two cores | With full documents on two pinned nodes, p99 went from 84 to 61 ms and from 35 to 35 ms: not proven. The snapshot took as long |

## What did not work, or was not kept

- **A uniform 5 ms between cursor reads** (afb6758) saved nothing (0.97 against 1.03 and 0.95 cores) and delayed delivery by 1 to
  2 ms. A round trip through the driver costs about 300 µs here, a quarter of it in server selection.
- **`checkpoint_interval: 100ms`** saves 12% (3.71 to 3.25 cores) but added 77 ms to propagation p99, which leaves no room for the
  paced feeds under the limit of 250 ms.
- **One I/O thread** instead of two: no gain.

## Stages

Means in ms of the best run of `slow-readers.yaml` at scale 0.02, with 60% of the machine idle. The other two runs summed to 11.1
and 11.0. Floors are estimates from the source's configured latencies, a sync of 0.5 ms and a loopback hop of 0.05 ms.

| Stage | Measured | Floor | Basis |
|---|---|---|---|
| `bump_wait` | 0.51 | 0.3 | Half a source write, times the writer's utilization; 1.5 when it is always busy |
| `source_write` | 3.80 | 3.1 | The source, and two hops |
| `delivery` | 3.49 | 3.1 | The source, and two hops |
| `evaluation` | 0.11 | 0.02 | Encoding a few rows |
| `raft` | 1.81 | 0.6 | One sync and two hops |
| `feed` | 0.25 | 0.05 | One hop |
| `socket` | 0.25 | 0.02 | One write |
| Sum | 10.2 | 7.2 | The tablet measured 11.8, which includes its link (0.5), HTTP and the token check |

The largest gap is in `raft`, where Ratis passes an entry through its log, commit, apply and reply threads.

## What remains

- The profile is flat: Raft about a quarter, cursors a sixth, then RPC, sockets and storage. Context switches alone are a tenth.
- With full documents, RocksDB's compaction threads took 17 to 19% of all CPU in the second and third minute after the snapshot.
  The profile is mostly LZ4, so this is probably the snapshot's payloads being rewritten once small files of deletions bring the
  number of sorted runs to ten.
