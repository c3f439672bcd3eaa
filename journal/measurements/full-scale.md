# The peak load on separate machines

## Problem

At a tenth of the load on one machine, the p99 of a confirmation was 31 ms. The first run of the whole load, on twelve virtual
machines of 8 cores, had a median of 167 ms and a p99 of 26 s.

These machines talk through user-space tunnels. Under load a bare TCP round trip takes 2 to 6 ms at the median and 10 to 40 ms
at p99, and a flow carries about 65 MB/s. The hosts also take up to 1.9 of a machine's cores, which varies from minute to minute.

## Runs

Each row is one run of 45 to 68 s, on a fifth to a thirtieth of the documents, and adds to the row above. A run occupied 236
cores for five minutes, so **changes were measured in groups, once, and not alternately**. Later rows also contain the CPU work
of other journal entries.

| Change | p50 / p99, ms | Cores | Bottleneck |
|---|---|---|---|
| First run, 90% of the load | 167 / 26,000 | 30.6 | The simulator's primary sent 374 MB/s, and a write took 59 ms |
| Filtered change streams, paced feeds, storage reading from followers, CUBIC; JDK 25 with ZGC | 165 / 406 (four of ten generators) | 35.6 | The simulator's collector, in a 4 GB heap. Three streams lost their position |
| Batched connects, fewer heartbeats, a key filter; JDK 17 with G1 | 135 / 6,400 | 26.0 | Lagging cursors read from the primary, which made them lag more. One stream lost its position |
| Compressed frames; a larger event cache and one voter in the simulator | 85 / 391 | 25.4 | The simulator's apply thread, 90% busy, almost half of it compressing |
| Events sent by other threads; fewer keepalives | 50 / 115 | 28.1 | Network round trips |

## Each change

| Change | Its own effect | Cost |
|---|---|---|
| A document outside the rules' row filter arrives without its body | All cursors together receive about 135 MB/s; unfiltered they would need about 320 (computed) | An expression per event on the source, about 4 µs in the simulator. Not measured on MongoDB, not tried on Azure |
| Gateways get an entry at once only for their own users | 2,700 messages with requests a second, instead of about 6,600 (computed), at 35 bumps/s; the gap grows with the bump rate | Up to 100 ms more for other people's writes |
| Storage reads from followers | The busiest machine sends 66 MB/s instead of 94, and the quietest 24 instead of 10 | A probe of each member twice a second |
| Connects of one tick start together | 30,000 connects/s: 16,228 responses with status 503 and lost leaders before, none after. Connecting takes 27 s instead of 41 to 50 | Up to 100 ms per connect in a burst |
| Gateway-only nodes send and receive few heartbeats | 2,400 calls/s instead of 7,000 (computed) | Status shows a dead gateway about 2 s later |
| LZ4 on frames of 8 KiB or more | The service sends 441 MB/s instead of 538. The p99 round trip from the four worst machines fell from 137 to 203 ms to 12 to 23 ms | About 1.2 cores |
| Any line serves as a keepalive | 125,000 packets/s instead of 142,000 | None |
| A request is dropped when its client disconnects | Not measured alone | None |

A filtered event cannot be dropped altogether: an update can move a document out of the filter, and only the document index
knows whether it was inside. It is treated as a deletion, with the same digest, so a cursor can reopen with or without the filter.

## The simulator

It was the bottleneck in four of the five runs.

- Thirty generator processes each read the whole commit order, about 90 MB/s. Pages are now compressed.
- A router cached 8 MB of events, a quarter of a second. A cursor that fell out of it never returned.
- Preparing an entry's updates with a parallel stream left the apply thread 80% busy, much of it waiting for the slowest worker.
  Preparing them when they arrive brought that to 55%. RocksDB writes have since moved to another thread too.
- Three entries and four polls are in flight, so neither waits for a round trip.
- After a 5 s failover, the backlog drained at about 5% of real time. Bumps and cursor reads waited 3 s behind bulks and timed
  out, confirmations took up to 46 s, and two streams lost their position. Single statements were then put before bulks, which favored
  the service and [was removed](../testing/simulator-at-peak.md).
- Restarted on 2 million changed documents with a cold page cache, it could not keep up at all. Scans of that many changed
  documents also time out. Start each full-scale run from an empty simulator.

A bump still takes about 9 ms instead of the workload's 3, with one voter and the writer connected to the primary.

## What failed, or was rejected

- **ZGC on JDK 25** used 35.6 cores where G1 had used 30.6 for 90% of the load, and had allocation stalls in heaps of 5 and 1.5 GB.
  That run also carried the retries of three re-snapshotting streams, so the comparison is rough.
- **G1 with a growing heap** paused for 200 to 400 ms during snapshots, because a first touch of memory is slow on these machines.
  With a fixed, pre-touched heap the longest pauses at peak are 12 to 70 ms.
- **Several bumps in flight** would save about 3 ms here. Where the document's lock is the limit, each bump would queue behind the
  others: 2.5 write times instead of 1.5 with two in flight. Not built.
- **A cursor shared by the streams of a node** gains nothing with twelve leaders on twelve machines. Not built.
- **A client timeout of 1 s amplifies a long source stall.** While the cold simulator took over a second per write, tablets
  reconnected continuously and the service used 56 cores. Some leaders stepped down and gateways briefly sent their tablets away.
  That run was abandoned, so recovery from this state has not been shown.
- **Lowering the Raft fragment size** between two builds made every member discard logs with larger records, because segments are read
  with the writer's limit. That constant must never decrease.

## Where the time goes

A run of 300 s on a tenth of the documents had a median of 43 ms, a p99 of 167 ms and a p99.9 of 352 ms, on 27.0 cores. The
latency targets (50 and 250 ms) are missed. The median bare round trip, r, was 2.7 ms.

| Stage | Mean, ms | p99, ms | Roofline, ms |
|---|---|---|---|
| Tablet to gateway and back, gateway to writer | Not timed | | 1.5 r = 4.1 |
| `bump_wait` | 6.2 | 40 | Half a write = 2.9 |
| `source_write` | 9.7 | 30 | r + 3 = 5.7 |
| `delivery` | 29 (median 15) | 400 | 3 + 0.5 r = 4.4 |
| `evaluation` | 1.25 | 6 | About 0.5 (estimate) |
| `raft` | 8.8 | 25 | r + fsync + 65 kB at 65 MB/s = 4.6 |
| `feed` | 2.3 | 10 | 0.5 r = 1.4 |
| `socket` | 0.25 | 1.5 | 0.05 |

The tail is in `delivery`: stalls of 200 to 400 ms between the simulator and a cursor. Those connections retransmit, but that is
not confirmed as the cause.

CPU grows in proportion to the load: 7.2, 13.9 and 27.0 cores on 3, 6 and 12 machines. The p99 grows too: 47, 65 and 167 ms (the
first two from one run of 50 s each).

Connections are never rebalanced. In a rolling restart that did not wait for readiness, the oldest gateways reached their
descriptor limit. Each refusal cost a tablet the SDKs' 5 s reconnect delay, and the longest confirmation took 35 s.

## Sixty nodes

Sixty full nodes, five a machine, formed a cluster, finished twelve snapshots and accepted 360,000 connections. The run aborted
before its load started, so **latency at this size is not measured**. The largest cluster measured under load has 36 nodes.

- Setup overran: the first downloads took a minute instead of 4 s, while storage replicas were still applying the snapshots.
- Without writes, each node used up to about 0.2 cores on average, over half of it in RPC threads. Background traffic between
  nodes is the first suspect for a limit on growth.
- Leaders are spread over nodes, not zones, so two machines led ten of the twelve streams.

One tuning run ended with 20,000 violations of `final_convergence`, because a re-snapshot did not finish within the drain.
