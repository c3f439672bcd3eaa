# Fan-out, pacing and the cost of RPC

## Problem

With one rule set, a single leader feeds all 36 gateways. The thread that published an entry looked each operation up in 36 sets and
compressed each push while it held the publisher's monitor, and both RPC event loops waited for that monitor. An earlier exact
index had [collapsed](../replication/ingest.md), because ending a subscription cost a pass over it on an event loop.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who filters and encodes | One thread for each stream that has subscribers (`BucketFanOut`) | A shared pool, in which a stream that catches up would hold a thread that others need. Not built |
| Lookup | A table from a bucket's hash to a bitmap of candidates, which each subscription checks against its own set | Sets of 64-bit hashes, because a collision would lose operations when one of the two buckets is removed. Not built |
| Opening a subscription | It enters the table at a later tick, one subscription a tick | Entering at once, which da24a75 did |
| Resubscription | It replaces the gateway's earlier subscription, and also one that is still queued | Waiting for the lease, during which the member encodes pushes that nobody reads |
| Pacing | 45 ms from the last entry that the gateway has | A timer of 50 ms, whose delay added to the leader's checkpoint interval |

## Method

Virtual machines with a tunnelled network ran the peak: 400,000 clients and 30,000 writes/s on twelve service machines, with `--cold-data 0 --hot-data 0.02`,
35 s of warm-up and 30 s measured. **Each column is one run**, and not the three alternated runs that a figure needs, because four earlier runs were lost in their setup.
The compiler was still busy, and placement differs between runs. Latencies are p50 / p99 in ms. Own share covers only the first generator's clients.

## One rule set

| | 00fb5d1 | With only the fan-out thread and its table | 9b91187, which also changes rows, spools and Raft |
|---|---|---|---|
| Own share | 96 / 297 | 62 / 154 | 31 / 211 |
| `feed`, mean / p99 | 13.6 / 58 | 4.0 / 29 | 0.5 / 8 |
| `raft` | 28 / 116 | 18 / 54 | 4 / 18 |
| `spool` | 26 / 174 | 18 / 63 | 12 / 161 |
| Propagation p99 | 330 | 180 | 255 |
| Cores of the leader's apply thread; of its fan-out thread | 0.65; none | 0.16; 0.37 | under 0.1; 0.11 |
| Cores of the service | 22.0 | 22.1 | 19.8 |

The median of `feed` was 0 in the last two runs, so their clocks' offsets understate that stage. The source's delivery was also faster in the second run (15 against 22 ms).
Another run, with the fan-out, the new pacing and `--hot-data 0.05`, had an own share of 77 / 238 and a `feed` of 4.9 / 36.

**The guess that fan-out was most of the median was wrong.** It was a third at most. In the last run, 79% of the tail was the wait for one spool.

The first two runs each had one `no_silent_resnapshot` violation, about 5 s after the load began. Both lacked da322a9, which repeats a key probe before it
scans, and none of the five runs with that commit had a violation. The cause was not examined further.

In one JVM on a busy machine, with 36 subscriptions of 44,000 buckets each:

| | CPU time |
|---|---|
| Finding an operation's gateways in 36 sets; with the table | 5.8 to 9.2 µs; 1.0 to 1.8 µs |
| Opening a subscription with the table's update; without it | 7 to 12 ms; 5 to 7 ms |
| Rebuilding one subscription's bits, at most once in 100 ms | 8 to 12 ms |

So the last of 36 gateways still waits about 200 ms at a new leader, most of it for the sets to be built.

## Twelve streams

| | da24a75 | With pacing, send queues, the LZ4 threshold, pooled large buffers and fixed slices | With aligned timers too, and newer failure detection |
|---|---|---|---|
| Confirmation | 63 / 154 | 93 / 223 | 79 / 166 |
| The sentinel's write, p50 | 13 | 20 | 18 |
| Own share | 31 / 91 | 35 / 94 | 57 / 137 |
| Propagation p99 | 143 | 191 | 160 |
| Pushes a second | 6,390 | 6,550 | 6,660 |
| Cores: service; RPC threads; gateway threads | 32.4; 6.4; 4.8 | 32.6; 6.5; 5.0 | 31.6; 6.3; 4.5 |
| Cores of the gateway threads in `epoll` | 0.75 | 0.84 | 0.59 |
| Bytes allocated for each source byte | 133 | 119 | 106 |

**The later runs have worse latencies, and these runs cannot say whether a change caused that.** The sentinel's write and the source's delivery, which none of the changes
touches, were slower too.

- **Pacing.** Propagation rose less than confirmation did, but its p99 did not fall. A model of the two timers alone, with 10 requests a second in a stream, gives a delay of 48 / 95 ms
  before and 39 / 72 ms after, for 5% more pushes. With one request a second it gives 37 / 75 and 37 / 71.
- **Aligned timers** saved about 0.2 cores of wake-ups in the gateways, and nothing in the RPC threads.
- **The LZ4 threshold** of a quarter gained nothing on plain rows, which LZ4 shrinks by more: it kept its 2.3 cores. With compressed rows and one rule set,
  LZ4 took 0.3 cores instead of 1.5. That run does not separate the threshold from the rows' compression.

## What is left in RPC and the gateways

The nodes use BoringSSL with TLS 1.3 and `TLS_AES_128_GCM_SHA256`, which takes 0.6 cores. The copies into and out of frames take about 0.3. Neither was changed.

The cost is in the number of messages. An idle cluster of 36 processes sends 7,200 a second, and its RPC threads use about 2 cores for them and for their timers.
Under load with twelve streams it sends 24,000 to 26,000:

| Method | Messages a second, with responses |
|---|---|
| `feed.push` | 6,400 |
| `cluster.heartbeat` | 4,700 |
| `ingest.awaitHead` and `ingest.readEvents` | 3,500 |
| `feed.getState`, `feed.update` and `feed.reportFlush` | 3,400 |
| Raft's appends | 2,400 |
| `sentinel.submit` | 1,600 |
| `feed.readPartitions` | 1,600 |

Heartbeats are the largest part that carries no data. Halving their rate between data nodes would save 1,300 messages a second and delay the detection of a paused node by 100 ms, so it was not done.

The gateways' profile is flat: of 3.7 cores with one rule set, 0.8 are `send`, 0.5 `epoll`, 0.5 encoding, 0.3 sessions and 0.3 applying the feed. They allocate about
440 MB/s, a third of it for encoded lines.

## Adaptive parts of the gateway

| Part | Result |
|---|---|
| A slice that grew with its wait | Deleted; a slice lasts 1 ms. Connecting 400,000 clients took 25 to 28 s with either. A crash at the peak was not compared |
| Retention of 10 s while sessions wait | Deleted; ordinary operations stay for 1 s instead of 0.3 s. A session that waits longer reads storage |
| Retention of 10 s for widely shared buckets | Kept. In `IsolationTest`, eight clients that fall behind cause no storage read with it, and ten without |
