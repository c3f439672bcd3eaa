# Isolation in the gateway, and the cost of gateways and RPC

## Problem

A burst of writes to a bucket that every client reads had delayed other confirmations by 3 s, and a mass reconnection had raised
their p99 to 217 ms; the target is 100. At the peak, RPC threads took 4.6 cores and gateway threads 4.0. Reading the code showed:

- Limits on background work counted items (128 sessions, 48 writes) and not time, and connects, closes and request parsing had none.
- A bucket cached one line. Subscribers at different checkpoints each encoded and compressed their own, or read storage after 300 ms.
- A confirmation could not overtake its own connection's queued lines, the encoders' queue or the queue of signatures.
- A resolution of up to 1,000,000 work units ran on an event loop, and any number of requests could wait for a JWKS fetch.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Background work | `SlicedWork`: 0.5 ms between polls for I/O, or a sixteenth of the time waited | A fixed slice, which a flood of I/O would starve |
| One rule set for all clients | One hub, as before | A hub per thread: each needs its own feed subscription, and the hub is not the limit (below) |
| Lines of a shared bucket | Cached segments that do not overlap; 10 s in memory from 32 subscribers, or while the gateway is behind | 3 s for all buckets, which every collection would copy |
| A hot, widely shared bucket | One fan-out at once and one at the next tick | Only at ticks, which adds to the feed's pacing |
| Overload | 429 before the token check, by the age of the request queue | A lower `max_pending_requests`, which [did not help](overload.md) |
| Large resolutions | A worker, one session at a time for each hub | Several at a time: all would start before the first is charged |

The rejected options were reasoned about, not built.

## Isolation runs

One otherwise idle machine of 32 cores ran the three scenarios side by side, three times alternately, with no violation. The changes
were **measured together, not one by one**. Figures are p99 in ms. "Service" is the traced part of a confirmation.

| Scenario | Before | After |
|---|---|---|
| `global-burst.yaml` on 12 cores, 40 writes/s to 5,000 clients | 197; 250; 266 | 270; 81; 179 |
| The same, 200 writes/s | 428; 367; 569 | 635; 264; 397 |
| The same, service, whole run | 57; 36; 46 | 41; 34; 47 |
| `mass-reconnection.yaml` on 12 cores, 8,000 clients return to three nodes within 6 s | 770; 373; 520 | 508; 371; 461 |
| The same, service, whole run | 643; 224; 211 | 252; 215; 289 |
| `overload.yaml`, 3,000 writes/s for 15 s: 10 to 20 s afterwards | 6,029; 3,867; 5,898 | 4,620; 5,014; 8,290 |
| The same, 20 to 28 s afterwards | 21; 26; 22 | 27; 26; 39 |

**These runs show no gain beyond their spread, and miss the target.** The 3 s were not reproduced on the old code either.

- In the burst the service's part meets the target before and after. The rest is spent between the socket write and the generator,
  whose event loops parse every client's lines and were late by up to 430 ms.
- In the reconnection, source, service and generator shared 12 cores, and the service's part was not attributed further.
- The write overload recovers within 20 s in both builds, but it is shorter than the one in [the earlier runs](overload.md). Gateway
  threads were 6% of the service's CPU in one profile of it, so the expectation that their storage reads prolong it was wrong for this length.
  Only the new build answered 429, to 3, 0 and 16 connects. An overload of checkpoint requests with pinned cores was not run again.

## Roofline

Profiles of `peak.yaml` at 8% on four nodes, on loopback without TLS or LZ4, on a busy machine.

| Gateway threads, 0.40 cores | Share |
|---|---|
| `send`, about 20 µs each here, which includes the receiver's TCP | 35% |
| Hub: feed entries and sessions | 15% |
| Encoding | 12% |
| Waiting for and waking from `epoll` | 12% |

The peak needs about 85,000 checkpoint writes and up to 20,000 keepalives a second, which is 2 cores in `send` alone at that price. A client gets
one checkpoint in five seconds, so nothing is left to merge within the propagation target. Halving the 4.0 cores needs cheaper packets.

With one rule set, 13,000 clients a node kept its hub at 2% of a core, or 16% at `max_connections` if it is linear. Its two event loops had 56
and 44% of the gateway's work.

RPC threads took 0.77 cores: 19% `epoll`, 15% `send`, 4% `recv`, 26% Netty and framing, and the rest in the handlers that run on them.
Six nodes sent about 6,400 messages a second. Probes and flush reports of the feeds were 16% of them, and heartbeats 9%. A node sends at
most 200 heartbeats a second to data nodes and probes three members per stream, so this traffic grows linearly with the nodes. It was not reduced here.

## Cost changes, each by itself

Three alternated runs of a loop in one JVM, on a busy machine. **Only the allocation differs clearly; the cores are not halved.**

| Change | CPU before; after, µs | Allocated before; after |
|---|---|---|
| A reused JSON generator: a checkpoint with one row of 1 KB | 2.3 to 4.9; 2.1 to 6.3 | 5.8 KB; 2.4 KB |
| Pooled writers and LZ4 on direct buffers: a call with 65 KB of text, both ends | 279 to 300; 253 to 327 | 437 KB; 66 KB |
| The same with random bytes, for which LZ4 is now skipped | 216 to 248; 165 to 219 | 393 KB; 66 KB |
| Keepalives every 19 to 22 s instead of 12 to 22 | 17% fewer for an idle client (computed) | |

Not tried: compressing a Raft entry once for both followers, LZ4's acceleration, and `io_uring`.
