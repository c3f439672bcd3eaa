# Batching the work of reconnections, and the cost of waiting clients

## Problem

A reconnection cost the cluster 1.2 ms, against a target of 0.4 ms. After a restart at the peak, 400,000 waiting clients took 20 to 30 cores from the catch-up.
**A warm, up-to-date connect now takes about 0.45 ms and one that lacks rows 0.65 to 0.9 ms, so the target is missed.**

## Method

Three full nodes, one gateway-only node and the simulator shared four cores of a busy machine, with TLS between nodes and `failover.yaml`'s data at a scale of 0.04. A minimal client connected 8,000 tablets of six rule sets
to the gateway within a second. It checked no rows. Each tablet has two lookups and four buckets. A figure is the CPU time of all four nodes less their idle rate, divided by the connects. The host's speed varied by a third between runs.

**Limit.** The kernel's accept, read, two writes and close take about 60 µs, the token and the request 30, and eight point reads at 7 µs another 56. With the session, that is about 0.2 ms.

A profile of a saturated run had, in µs: the gateway's loops 400 to 450, its RPC loops 200, its collector 55 to 100, storage pages 430 and summaries 60. The other nodes' RPC and Raft threads come on top.
Summaries are cheap whatever the bucket's size, because one read of the head gives the checksum. A connect allocates 70 KB on the gateway, or 95 KB if it lacks rows. System calls were not counted.

- With late ticks a node has 64 slots, so a rule set started five to ten connects at a time. Each batch costs a Raft entry, two subscription updates and several calls to each storage node.
- A client that was away for ten seconds usually lacks a few rows, and read them with a call of its own.

## Changes to a connect

Only the gateway was restarted for each run, and the variants alternated. No writes ran, so ticks were mostly punctual and the slots grew.

| µs for each connect, three runs | Before | `SlotAccount` | And merged page reads |
|---|---|---|---|
| Up to date, HTTP | 382; 601; 554 | 431; 463; 443 | 429; 596; 462 |
| Up to date, WebSocket | 448; 647; 637 | 514; 577; 522 | 538; 546; 483 |
| Ten seconds behind, HTTP | 739; 1,177; 1,063 | 888; 1,051; 1,055 | 655; 873; 768 |
| The same, first wave of a new process | 2,154; 2,872; 2,384 | 1,938; 2,842; 2,470 | 2,049; 2,177; 1,977 |
| Storage calls for each connect: up to date; behind | 0.08; 1.04 | 0.04; 0.99 | 0.04; 0.08 |

`SlotAccount` halves the calls here, but its gain in CPU time is within the noise. It is meant for a saturated node, so the waves were repeated under 300 writes/s, which filled the four cores. Only both changes together were measured there.

| Saturated; second and third wave of three processes | Before | Both changes |
|---|---|---|
| Seconds until all 8,000 are served | 11.1, 9.8; 19.5, 21.1; 29.8, 32.8 | 13.3, 11.0; 13.8, 12.3; 13.6, 14.7 |
| µs in the gateway's loops and the storage readers | 741, 641; 936, 1,011; 1,440, 1,347 | 537, 455; 529, 501; 515, 485 |

A slower wave leaves its clients further behind, which is part of the difference. The first wave of a new process took 31, 32 and 81 s before, and 25 and 82 s after. In both long runs about 47 clients failed once and the
median client was served after 21 to 23 s. An overflow of the listen queue is suspected, and was not confirmed. `SlotAccount` alone had one such run, of 87 s.

| Change | Its price |
|---|---|
| `SlotAccount` starts 128 connects and then pauses, at the same mean rate | The slots bound the mean, not the maximum. If storage hangs suddenly, each rule set can have 128 connects in progress once |
| Up to 32 sessions share a page read | One unavailable bucket delays the others' first page until the read's timeout. They then read alone |
| Point reads for a bucket's only segment and for up to four rows. On a copy of one database, a lookup took 37, 39 and 38 µs before and 23, 30 and 30 after; with a cache of 2 MiB, 60, 64 and 69 against 41, 51 and 52 | A small bucket with several segments costs one more point read |

A shortened `mass-reconnection.yaml` with 4,000 tablets and two shards checked every answer, once with all three changes and once without, and had no violation. Both runs saturated the four cores and were invalid.
The other clients' confirmations took 326 ms / 12.7 s (p50 / p99) with the changes and 369 ms / 6.4 s without; 24 and 5 checkpoint requests got a held 429. **So the effect of larger batches on their latency is not established.**

## Waiting clients

| Change | Before | After |
|---|---|---|
| `ClientStore` counts entries by user in 2 MiB of heap. Each gateway asks all others about every client that has left it, and an absent key was read twice. A store of 29,000 entries, 7% of the keys present; µs for each key | 3.12; 2.95; 2.90 | 0.49; 0.49; 0.52 |
| The same counts spare the scan of a new device's user; µs to record a client | 25; 28; 30 | 7.9; 8.0; 6.8 |
| `AdmissionQueue` queues by route; µs for a tick with 8,000 blocked sessions, in the gateway's simulation | 660; 432; 675 | 51; 64; 57 |
| The pruner reads one batch while a stream lags; keys that a gateway asks about in 10 s, with 10,000 superseded entries | 10,000 | 2,000 |

With the first three, the list's readers took 3.4 cores after a restart at the peak, against 12.5 in an earlier run at a later second. The fourth was added for that rest, and only its count is measured.
While any stream lags, a moved client counts as offline in `stale.clients` for longer.

## What failed, and what stands in the way

- **One `multiGet` for a batch of heads** took 6.8, 6.1 and 3.9 µs for a summary against 5.6, 9.0 and 7.9, and the same time for a lookup. That is about 5 µs of a connect, and an empty bucket would be read twice. Not kept.
- **Compilation** costs a new process 5 to 8 core-seconds in its first wave, which doubles the cost of its first 8,000 connects. Nothing was tried.
- **A waiting client still costs a connection every 22 s.** At the peak that and the failed checkpoint requests took 10 to 12 cores of gateway threads. The profile is flat: the token 14%, accepting 8%, the scan of pending requests 8%.
  A longer hold would exceed the timeouts of SDKs and load balancers.
- **The slots follow latency, not idle CPU.** With late ticks, 64 slots and two waits for storage admit about 350 connects a second in each process. At the peak a lost zone's clients were back after 25 s, so the minimum was not raised.
- **The steady profile at the peak** has no large part either: `send` 12% of the gateway's loops, Zstandard 10% and `epoll` 7%.
- **The wait for the slowest shard** was not changed. The feeds and their merger add no timer to an answer, so it is the other shards' own evaluation and commit. That is from the code; it was not profiled.
