# Messages, wake-ups and collector threads

## Problem

At the peak, the RPC event loops took 5.5 of 27 cores for 25,000 messages a second, the stall sampler 0.49 and G1's refinement 0.57. None of this depends on bytes.
The aim was to remove 3 cores. **About 2 were removed**: 1.4 on the cluster below, and an estimated 0.45 of refinement, which needs the peak's clients to appear.

## Method

The peak workload at `--scale 0.03 --hot-data 0.05`, but with all 833 edits a second: 36 processes, of which 24 are only gateways, on four virtual machines of 8 cores
with a tunnelled network. It sends as many messages as the peak. CPU time and wake-ups are the kernel's counters for each thread, over 23 s after 45 s of load. The compilers
still took about 2 cores then. Every run had zero violations, except that the run that compared JVM options, in which a gateway crashed, was not evaluated.

**With 3% of the peak's writes and clients, the service still used 15 cores.** A message costs about 170 µs of an event loop, of which a third is in the kernel. The rest is
spread over the whole call path, which suggests cold caches. The roofline is therefore the number of messages and wake-ups, not their code.

## Result

| In the order of the runs | Cores | RPC threads | Stall sampler | Wake-ups a second | Messages a second | Own share p50 / p99, ms |
|---|---|---|---|---|---|---|
| Before (ef4470d9) | 16.0 | 5.09 | 0.50 | 109,000 | 27,100 | 22 / 80 |
| After, with a profiler and without the JVM options | 14.5, of which 0.5 start the profiler | 4.15 | 0.26 | 88,000 | 24,000 | 16 / 81 |
| Before | 14.8 | 4.72 | 0.46 | 111,000 | 28,200 | 16 / 47 |
| After | 14.0 | 4.25 | 0.25 | 88,000 | 24,600 | 17 / 46 |
| Before | 14.8 | 4.91 | 0.45 | 112,000 | 28,600 | 15 / 34 |
| After | 12.8 | 3.95 | 0.22 | 89,000 | 25,800 | 14 / 32 |

Own share did not change measurably. Between the first two rows came four runs, one of them of the old code, in which the source's write took 9 to 10 ms instead of 6 to 7 and own share was 32 to 37 / 122 to 295 ms.
The sentinel writer's machine was the busiest in those that were examined, and waits for a core explained most of the tail.

## Each change

These are single runs from that slower period, each with the changes above it. Fewer bumps also meant 2,000 to 3,000 fewer messages of spools and Raft than in the first run,
so the counts are exact, but the CPU of the first row is overstated.

| Change | Its own gain |
|---|---|
| Any recent message replaces a heartbeat | Heartbeats fell from 4,750 to 1,750 messages a second. RPC threads: 5.09 to 4.52 cores |
| Aligned timers on one event loop, which also sends the control messages; one timer for all keepalives; no Raft timer without a log | The RPC threads' wake-ups fell from 33,800 to 27,800 a second, and their cores from 4.52 to 4.38. Storage's probes rose from 1,100 to 1,600 messages, because a timer now starts them instead of the next read |
| A feed's lease is renewed each second instead of twice | 530 fewer messages a second. RPC threads: 4.38 to 4.14 cores, about half of which is due to fewer messages of spools |
| The stall sampler sleeps 20 ms instead of 5, and takes a collection's length from the collector | 0.56 to 0.28 cores. It can miss 20 ms of a stall of the host. The admin threads take another 0.25 for traces, metrics and the status together |
| A peer's activity is a field of its connections instead of a map entry | The map took 0.07 cores in a profile. Not measured again |

A message from a peer does not show that the peer receives anything. A peer that only sends is therefore suspected up to a second later than before.
After a pause, a crash or a partition in both directions, the latest time of suspicion is unchanged.

## Refinement

G1's refinement threads scan each card of the old generation that the application writes to. A gateway writes to the same sessions many times between two collections, which are about 15 s apart,
so it is cheaper to scan each card once, in the pause. The launcher now lets 1,024 buffers of cards accumulate before refinement starts. JDK 20 removed the options for this.

One machine of 32 cores ran seven processes side by side for 145 s, with 9,700 clients each:

| | Refinement, cores | Pauses: sum; median; longest, ms |
|---|---|---|
| Two gateways, default | 0.010; 0.011 | 126; 10; 37 and 138; 9; 41 |
| Two gateways, deferred | 0 | 93; 12; 18 and 117; 16; 21 |
| Two full nodes, default | 0.016; 0.015 | 749; 11; 37 and 580; 11; 28 |
| One full node, deferred | 0 | 784; 14; 34 |

Pauses are fewer and about 4 ms longer, and their sum and CPU time are the same. An earlier run on the busier machine had sums of 143 and 182 ms, against 230 and 124 with the default.
`-XX:G1RSetUpdatingPauseTimePercent=50` and `-XX:MaxTenuringThreshold=1` left refinement as it was.

## JDK 25

The whole service used 13.2 cores in one run, against 14.0 and 12.8 with JDK 17. Gateways that ran side by side used 4% more with it. **It does not pay measurably.**

The comparison found a fault: one gateway reported a corrupt dictionary and then crashed in RocksDB's library. From Java 22 on, zstd-jni looks up its functions in every library of
the class loader, and RocksDB exports those of another Zstandard version. A small program failed in 10 of 20 starts, and in none of 20 with `-Djdk.util.jar.version=21`, which `bin/jvm.options` now has.

## What was not kept

The JVM options were compared on three gateways each, side by side in one run. The control used 0.54 cores after 45 s of load and 0.39 after four minutes.

| Option | After 45 s; after four minutes | Why not |
|---|---|---|
| The JDK's inlining limits | 0.81; 0.42 | The compiler takes more than the code saves |
| `-XX:CompileThresholdScaling=0.2` | 0.51; 0.37 | The gain is near the noise, and its cost right after a restart is still unmeasured |
| Netty's pooled allocator | 0.61; 0.44 | Slower |
| One RPC thread instead of two, on all nodes | 4.19 cores of RPC threads instead of 5.09 | It was one of the slower runs, with 3,300 fewer messages. One thread would also limit a node's bulk transfers |

## What remains

- 6,100 pushes a second. Fewer would delay propagation, which is above its target.
- About 10,000 messages a second of spools and Raft, and 1.2 cores in Ratis's threads, which follow the rate of bumps.
- The driver's heartbeats on nodes that are only gateways, 0.27 cores in an earlier profile of the peak. Fewer would slow their detection of a failed source.
- Nodes that are only gateways still send each other heartbeats, because the health monitor's rank depends on them. Their number grows with the nodes, not with its square.
