# The cost of reconnections, and isolation

## Problem

[Behind HAProxy](probes-under-congestion.md#the-peak), a crash or pause at the peak missed every target, and the traces blamed threads that waited for a core.
**The changes below help a restart, a pause and a write to a global bucket. They do not improve a crash measurably, and no target is shown to be met at the peak.**

## Method

Half of `peak.yaml`, with all its 833 edits/s and 4% of the hot data, ran on six virtual machines of 8 cores with a tunnelled network, behind 24 HAProxy processes and with a retry delay of 200 ms.
Each machine had one full and two gateway-only nodes and the peak's 33,000 clients, which left about three cores idle. A failed machine's clients had five machines to go to instead of eleven, so
**each survivor got 2.2 times the peak's reconnections**, and the latencies are worse than the peak's.

Each run killed machine 5 and started it again. It restarted machine 6 gracefully 43 s after the kill, and paused machine 2 another 52 s later. Each variant ran **once**, on the same machines, and none of these runs had a violation.
By the time of the pause, the three machines that had never restarted were near their limit of file descriptors. They and the overloaded ones refused 8,000 to 25,000 connects, so that fault's figures include retries.

## Attribution

A profile of the four seconds after the kill, less one of the four before it, divided by the 33,000 clients:

| Threads | µs for each reconnection | Largest parts |
|---|---|---|
| JIT compilers | 350 | Not broken down |
| Storage reads | 320 | The heads of about five buckets, and the rows of two lookups |
| Gateway event loops | 290 | Resolving buckets 53, accepting 36, the token 29, sending storage reads 25 |
| Garbage collection | 120 | Scanning cards |
| RPC event loops | 100 | A fifth went into dialing the dead node |

The profile is flat, and the tunnel's work comes on top. A client that is up to date still needs storage, because the first checkpoint line must carry each bucket's checksum, and its lookups decide which buckets it has.

**Roofline.** At 1.2 ms each, the peak's 33,000 reconnections take 40 core-seconds, or 1.2 s of the three idle cores of eleven machines, and more with the tunnel. The first client arrives 0.5 s after a kill, which includes its retry delay, and
a connect then waits for a tick and twice for storage to apply the log, about 0.3 s in all. That makes 2 s with perfect balance, against the 2.7 s measured at the peak. A pause adds 0.7 s or more for its detection. During those seconds the machines are saturated: the
threads of RPC, ingest and evaluation waited four to six times as long as they ran, so every stage of the others' confirmations was slow, not only that of a new leader. Pacing the connects would lower the others' p99 only by delaying the own clients further.

Counting calls showed what the profile did not. A reconnection made 1.7 calls between nodes after the kill and 3.8 during a drain, when the whole cluster otherwise made about 6,500 a second.

## Changes

The first four ran together. The counters separate them only in part.

| Change | Reason | Its counter, before and after |
|---|---|---|
| A lookup's summary comes from its pages | Both were read, and only the last operation's ID is used | Buckets read for each connect: 6.0; 4.0 |
| Subscriptions are sent when the actor is idle, or at its tick | Each slice of 1 ms sent its own, and each acknowledgement started storage reads. Batches therefore shrank when the node was short of CPU | After the kill, updates of subscriptions: 6,957; 3,526 |
| A drain notifies one rule set after the other | Connects share their reads only within a rule set, and a tick had about three of each | Head reads during the drain: 12,047; 3,901 |
| The hedge delay follows the latency of storage reads | When all replicas were slow, each hedge added load | Buckets that were requested again: 17%; 1% after the kill, and 32%; 6% after the pause. The lower load contributes. `HedgeDelayTest` simulates it alone |
| HAProxy gives a node without clients a quarter of the weight | `slowstart` counts time, but a node compiles its code for clients only when it has some. Such a machine took twice its share, and served about 1,000 connects a second | Its connects: 8,667; 3,829 in the drain, and 13,136; 6,166 in the pause |

| Clients on a data-centre link, 15 s around the fault; p99 / max in ms | Before | Lower priorities | The first four changes | All five |
|---|---|---|---|---|
| Kill, others | 733 / 1,553 | 1,335 / 3,736 | 733 / 1,117 | 840 / 1,966 |
| Kill, own | 3,703 / 3,732 | 5,439 / 5,620 | 3,441 / 3,445 | 3,523 / 3,606 |
| Restart, all | 840 / 3,761 | | 289 / 1,408 | 264 / 617 |
| Restart and the return of its leaders, 51 s, all | 381 / 3,761 | 328 / 1,570 | 205 / 1,408 | 207 / 617 |
| Pause, others | 1,810 / 4,655 | 1,737 / 9,447 | 1,475 / 6,154 | 1,606 / 2,239 |
| Pause, own | 10,093 / 10,759 | 12,780 / 13,249 | 9,306 / 9,543 | 6,291 / 7,067 |
| Calls for each reconnection: kill; restart | 1.7; 3.8 | | 0.9; 0.9 | 0.8; 1.1 |

The weight has a price. In a calculation of a rolling restart of twelve machines, 45 s apart, the fullest node holds 1.85 times its share instead of 1.78.

## Isolation

One run on the same machines had no node fault, and switched two experiments on and off by the clock. The target is a p99 of 100 ms, and a quiet period had 90.

| Clients on a data-centre link; p99 / max in ms | As before | With the experiment |
|---|---|---|
| One write of 3 KB to a bucket that 182,000 clients read, 10 s; twice each, alternately | 1,638 / 3,113; 1,491 / 3,504 | 245 / 770; 123 / 226 |
| 42,000 clients return within 25 s | 157 / 310 | 114 / 304 |
| A stream catches up after a pause of 15 s | 103 / 168 | |
| A re-snapshot; a first snapshot beside it | 614 / 971; 680 / 1,051 | |

- **The global write was the worst.** The machines dropped 140,000 to 280,000 packets, and one HAProxy took a healthy node for failed. `FanOutPacer` spreads such a write over 3 s, and no packet was then dropped. The price is that
  the write takes that long to reach the last client, also on a network that could carry the burst. The experiment had a minimum of 16 sessions for each tick; the class has 32, which makes no difference at this size.
- **In the mass reconnection**, a rule set had about one connect in each tick, so connects shared nothing and made 7.9 calls each. Waiting up to 500 ms for eight of them gave 4.8 calls, and raised the median catch-up from 0.55 to 0.74 s.
  It is not kept: it ran once and second, and it would delay every lone connect.
- **The snapshots' figures measure the simulator.** Its write p99 rose to hundreds of milliseconds, and the traces put 77% of the run's tail on the source. The re-snapshot of 530 MB took 98 s, mostly on idle service machines, for a reason that was not established.
  It ended 0.2 s after the benchmark's drain, so the run had **10,000 violations of `final_convergence`**, which is the number of that stream's clients, and no other violation. An earlier attempt gave no result, because its scans timed out.

## What failed, and what was not tried

- **Lower priorities.** The compilers and RocksDB's compactions ran at nice 19, flushes and storage threads at 10, and the gateway's event loops and G1's concurrent threads at 7. The RPC event loops still waited 2.2 to 2.6 times as long as they ran, against 2.8 to 3.8,
  and the gateway's share of a confirmation grew. Only the restart's maximum improved. A run that left the gateway alone failed in its setup and was not repeated. The JVM can do this with
  `-XX:ThreadPriorityPolicy=1`, but without privileges a thread keeps the nice value of the thread that created it. `SCHED_IDLE` might work better, and needs a native call.
- **Different members for each stream** were not tried. With six machines, a failed node's leaders already land on two of the five others, and all five were saturated.
- **Warm followers and a later return of leaders** were not tried. A return cost one stream about half a second, in `spool` (350 to 570 ms) and `evaluation` (80 to 280 ms). That affects under 1% of the confirmations with twelve streams, but all of them with one rule set.

## On nodes of two cores

### Problem and method

With 0.5.0 on five nodes of two cores behind HAProxy, a destroyed node raised the p99 of all clients to 3 to 26 s, with up to 40,000 answers of 503.
`workloads/failover.yaml` was written to repeat that. It ran twice on b2c0bcfe with `--scale-down`, on 16 cores of a machine that also ran builds: ten for the nodes, two for the source and four for the generator and HAProxy.

| Clients on a data-centre link, 15 s around the fault; p99 in ms | All | The failed node's | The others | The source's write p99 |
|---|---|---|---|---|
| Destroyed node; nine simulator nodes, which saturated their cores; with a profiler | 3,342 | 4,127 | 2,834 | 194 |
| Destroyed node; one simulator node | 1,909 | 2,846 | 403 | 27 |
| Power loss of the sentinel writer's node, in the same run | 1,614 | 2,814 | 436 | 27 |
| The 30 s after the replacement starts, in the same run | 251 | | | 27 |

**Neither run had a 503 or a wait above 6 s.** The second had 11 violations, all for one document. Its binary field exceeded the size limit of a row in Base64, so the stream rejected it and listed it in its status, as documented.
The workload's largest image now has 11 MB instead of 15. No run with that size has finished.

### Attribution

A profile of 3.5 s of the first run's reconnections, less one of 3.5 s after them, gave about 620 µs for each of 7,900 reconnections.

| Threads | µs | Largest parts, in the profile of the reconnections alone |
|---|---|---|
| Gateway | 250 | The token 40, resolving buckets 22, sending storage reads 15, accepting 15 |
| Storage reads | About 160 | RocksDB's reads of bucket heads 100, seeks for the rows of lookups 45 |
| Garbage collection | 70 | |
| RPC event loops | 50 | |

The profile is flat, and the C2 compiler took 1.2 to 1.3 cores with or without reconnections. With about one idle core on each survivor, the reconnections need 1.2 s or more, during which
the RPC threads waited four to five times as long as they ran. Detection takes 1 to 1.2 s and the retry delay 0.2 s, so a queue in arrival order cannot reach a p99 of 1.2 s.
But only about 25 of the 7,900 clients wait for a confirmation, of all cohorts together.

In the second run, the largest delay after the replacement's start was 648 ms, in `spool` and `evaluation`. It was probably the return of a leader to the node that had compiled nothing.

### Changes

| Change | Reason | Evidence |
|---|---|---|
| `ConnectBudget` starts 50 connects for each core and tick, over all rule sets | The earlier limit was 500 for each rule set, which no node of two cores can serve. 500 a second take 0.3 cores | `ConnectPacingTest` only |
| A connect goes first if its user's checkpoint request was committed recently, at any gateway | A client's request and its new stream reach different nodes, but the feed lists every request | `ConnectPacingTest` only |
| The gateway accepts 128 sockets for each poll instead of 16 | A busy event loop runs a slice of each kind of work between polls | None; it follows from the code |
| HAProxy's `timeout connect` is 5 s instead of 300 ms | See below | The table below, and `InstallationIT` |

**The first three are not measured under load.** Two runs with them did not finish within their time limit, at a load average of 100 to 200. A similar pacer [gained nothing](../measurements/failures-at-peak.md#changes) at the peak;
its limit applied to each rule set, and was too high. The price of the budget is that a reconnecting client without an edit can wait some seconds longer for its first checkpoint.
With `checkpointMode: 'requests'` an SDK requests a checkpoint at every connect, so all connects are urgent and only the budget applies.

### The connect timeout

The benchmark's HAProxy has no TLS, but the shipped one has, and `timeout connect` includes the handshake. HAProxy 2.6.12 with one thread and three retries ran before a minimal Netty server with the gateway's TLS context and one
handshake thread. The machine's load average was 60 to 135, so the absolute times are far above a quiet machine's, and HAProxy's own delay was not separated from the server's.

| `timeout connect` | Served of a burst of 500 | Served of a burst of 2,000 |
|---|---|---|
| 300 ms | 0; 21 | 0 to 61 in eight bursts |
| 1 s | 14 | 0; 47 |
| 3 s | 500 | 50; 0 |
| 5 s | 500 | 2,000; 2,000 |

Once the queue exceeds the timeout, nearly every handshake is abandoned and repeated, and the rest get 503. A longer timeout only raises that threshold.
It has a price: a connect to a node that has just lost power is closed with that node's other connections, instead of being repeated elsewhere after 0.3 s, and a silent client port delays a connect by 5 s.

Wrong guess: that each reconnection was a full handshake. HAProxy already resumed 99% of its sessions, and setting ticket keys changed nothing.

### Not tried

- Subscribing to the buckets that a client reports while its lookups load, which would save one of two waits of up to 120 ms for storage.
- A cheaper reconnection. No single part exceeds a sixth of it.

### The fixed budget, measured

With a destroyed node in a shortened `failover.yaml`, alternately on one machine, all clients' p99 was 1,425, 1,229 and 2,589 ms with the budget, and 2,310, 1,622 and 2,589 without. The others' was 183, 389 and 2,294 against 799, 705 and 2,359.
The third pair had a contended host.

## At the full peak

A reconnection costs the cluster 1.2 to 1.7 ms, so the budget of 500 a second for each core was most of every core. Each process on a machine also claimed all of its cores.

`ConnectBudget` now starts at 10 a second for each core, grows by a quarter at each punctual tick, and halves at a tick that is over 3 ms late. The queue drains within 15 s in any case, instead of by a fiftieth at each tick.
The machine's CPU load was rejected as a signal, because it ignores pinning and quotas on some JDKs; that was not measured. The threshold and the rates were not tuned.

One run of the peak on twelve machines switched between both rules, and killed a machine every 40 s. It had no load balancer. The figures are of seven of the eight generators, because one result was not copied; none reported a violation.

| Clients on a data-centre link, in the 15 s after a kill; ms | Adaptive | Fixed |
|---|---|---|
| The other machines' p99 | 913; 623; 823 | 872; 2,048; 1,851 |
| Their p50 | 77; 114; 219 | 115; 132; 159 |
| The killed machine's p50, of 10 to 37 confirmations | 1,327; 1,253; 1,655 | 2,179; 1,737; 2,687 |

The machines differed in what they led, and each adaptive kill preceded its fixed one, which had more clients to move. **The target of 200 ms is missed.**
The price is that a client without an edit can wait up to 15 s for its first checkpoint on a busy machine. At the end of the first kill's queue, one gateway had taken 4 s.
