# Head reads share the next log entry

## Problem

A connecting client's gateway reads the head of each stream that may serve it, and the leader confirmed that read by committing a no-op entry. Concurrent reads shared
one, but a new one began as soon as the previous had committed. With the traffic of `workloads/failover.yaml` at the peak, 790 clients connect each second. In a profile of
all twelve full nodes, no-op entries had 161 of the 420 samples in `LeaderOperations.submitRecord`. That suggests about 40% of all entries; they were not counted there.

An entry costs three syncs, four messages, about 23 thread wake-ups and 1 ms of CPU time before its first byte of data. The limit is no no-op entry at all on a stream that commits data
every 18 ms.

## Options

| Option | Result |
|---|---|
| **Wait for the next entry with data (kept)** | The proof is unchanged: a majority has synced an entry of this leader that was appended after the call |
| A round of heartbeats | Not built. It is faster than a no-op entry, but keeps the four messages, puts them on the liveness loop, and proves nothing about the followers' logs |
| A leader lease | Not built, because it reads a clock (I2) |

`LeadershipProofs` lets a call wait until 40 ms after the previous proof began, and then commits a no-op entry. It does not wait if the log has had no data for 100 ms.
So a rare connection and an idle stream are as fast as before. Neither timer affects safety. The metadata's reads are unchanged, because its log rarely has data.

## Measurement

One JVM on four cores of a shared virtual machine ran four logs with three members each, with loopback sockets and real syncs. Each log got 60 entries of 40 KB and 130 calls a second,
as a regional stream of the peak does. Runs alternated, and measured 10 s after 15 s. Cores exclude the compiler.

| | Before (36254ada) | After |
|---|---|---|
| Entries a second | 735; 735; 762 | 247; 248; 243 |
| Wake-ups a second | 19,200; 19,200; 20,000 | 7,900; 7,800; 7,900 |
| Cores | 1.16; 1.13; 1.13 | 0.67; 0.61; 0.60 |
| Commit of an entry with data, p50 / p99 in ms | 1.7 / 24; 1.5 / 22; 1.5 / 8 | 1.9 / 17; 1.6 / 142; 1.5 / 6 |
| A call, p50 / p99 in ms | 1.5 / 29; 1.3 / 28; 1.3 / 8 | 10.6 / 30; 10.5 / 139; 10.0 / 25 |

Other processes shared the disk, and the p99 of 142 ms was not examined. The peak has eight such logs. Its commits take longer, so more calls already shared a no-op entry there, and
the gain is probably below twice this one.

**The cost** is 9 ms more for a connection to a busy stream at the median, and at most 40 ms. A call also fails if the entry that it shares is refused.
