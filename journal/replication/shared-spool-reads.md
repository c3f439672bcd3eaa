# One spool poll for all streams of a node

## Problem

At a tenth of the peak, with twelve streams on five nodes, `ingest.readEvents` and `ingest.awaitHead` were 3,000 of the cluster's 7,900 messages a second. Every bump woke every stream, whichever rule set it served,
and every stream polled the other spools' heads every 10 ms.

## Options

| Option | Verdict |
|---|---|
| One unfiltered read for each node, filtered there | Not built. Every node would receive every document, which stream shards exist to avoid |
| One request that lists all cursors' positions | Not built. It allows one read in flight, which [had twice the p99](spool-latency.md) |
| The existing chained reads, carried in shared polls | **Chosen.** Each reply equals one that the read could have got alone, so the checks of counts and digests are unchanged, and a slow stream simply sends no further reads |
| The spool holds other streams' bumps | Not built. Events leave its memory after 100 ms, so a longer wait would read the disk. The spool marks a reply as deferrable instead, and the cursor holds it |
| The reply names a reader that is ahead | Not enough: a paused reader sends no reply |
| The readers compare their heads, and notify the nodes | Not built. It needs about 200 messages a second at this rate of bumps, and misses a fault between one node and its reader |
| A node asks for heads when its reader is silent for 30 ms, and every 250 ms | **Chosen.** By design, a pause under load is left after at most 40 ms instead of 20, and at once as before when idle. A reader that lags but keeps replying is left after 250 ms or more instead of 20. An exit is noticed at the closed connection, as before |

## Results

`peak.yaml --scale-down --cold-data 0 --hot-data 0.1`, 35 s of warm-up and 20 s of measurement, without a violation. **Each row is one run, at a load average of 70 to 130 on 32 cores, so only the counts are reliable.** Each row adds to the one above it.

| Build | Reads and heads, messages/s | Wake-ups/s: all; ingest; fetch threads | Cores: all but the compiler; ingest | `spool` mean / p99 | `delivery` mean |
|---|---|---|---|---|---|
| Shard masks, before this change | 3,035 | 26,200; 4,210; 1,460 | 3.86; 0.51 | 4.0 / 25 | 1.8 |
| **Shared polls (kept)** | 554 | 23,000; 2,820; 1,090 | 3.56; 0.42 | 2.5 / 17 | 1.6 |
| The reader's next fetch stays on its thread (removed) | 595 | 21,600; 1,610; 1,100 | 3.51; 0.42 | 2.2 / 13 | 1.7 |
| 1.5 ms between small fetches (removed) | 533 | 21,200; 1,250; 1,030 | 3.49; 0.30 | 5.0 / 34 | 2.7 |

- The thread's reuse saved wake-ups but no CPU time, and it starts each fetch after the replies, which cost 0.4 ms at the peak in an earlier trial.
- The pause between fetches saved 0.12 cores and added 1 ms to every confirmation. The saving also disappears at higher rates, where a fetch takes that long anyway.
- One report of positions for each node, instead of one for each stream, cut those messages from 59 to 25 a second.
- Five idle nodes with twelve rule sets sent 585 messages a second for ingest before, and 293 after. Their ingest threads woke 406 and 208 times a second. The cores did not change measurably, at 0.9 in all.

## What remains

- **Half of ingest's CPU time is the driver's `getMore`**, about 450 samples of 950, of which a quarter select the server. Zstandard for the segments is another tenth.
- **`spool` cannot fall to one hop.** It starts when the *first* reader has the bump, and the simulator draws each cursor's delay separately (mean 3 ms, sigma 0.4). By calculation, a node that reads one reader thus waits
  0.7 ms on average for nothing that the service does. Reading both would remove that and double the traffic. The stage also includes the wait for a round's report.
- The spools' heartbeats are 130 messages a second, whatever the number of streams and nodes.
- Nothing returns a node to the reader that it has left, unless that is its own, so one reader can end up serving all nodes.

## The spool's rate

A spool computes each event's shard mask once, from the names of its buckets, and the shards outside the mask get only the key and the insert flag.

A throwaway program ran one real spool, its files and the shards' cursors over loopback RPC in one JVM. It had a synthetic source with documents of 1,070 bytes and 100 bumps a second, and a trivial mask function,
so it excludes the driver, the rules and the streams' work. The delay runs from a bump's due time to a shard's receipt, and includes up to 1 ms between fetches. Each row is one run of 6 s on a busy machine.

| Writes/s | Shards; nodes | Compression of blocks | Delay p50 / p99, ms | Cores of the JVM |
|---|---|---|---|---|
| 75,000 | 4; 4 | One thread | 1.4 / 7.0 | 1.2 |
| 150,000 | 16; 8 | **One thread (kept)** | 1.5 / 7.3 | 3.7 |
| 150,000 | 16; 8 | Parallel | 122 / 822 | 3.6 |
| 250,000 | 16; 8 | One thread | The reader fell 7.8 s behind | 3.2 |
| 250,000 | 16; 8 | Parallel | The reader fell 3.5 s behind, and the program printed an exception | 7.4 |

Without priority for the cores, at a load average near 150, the kept code did not follow 150,000 either. Parallel compression followed no rate that one thread does not, so it was not adopted.
Shards with a backlog still decompress each block separately.

**No cluster has shown 75,000 writes/s.** With `full-writes.yaml` and four shards, the simulator saturated on the shared machine. At 75,000 its write p99 was 60 s, only half of the writes were offered, and the run ended with
19,135 violations of `final_convergence`: the clients were at different, old checkpoints when the drain ended. The checker compares each client with the source when `drain_s` ends, even if writes are still queued. A smaller overload with four shards in each of five streams, 120,000 writes and 1,500 clients had 1,500 such violations with a drain of 3 s, and none with 300 s, in which it caught up after 95 s. At 30,000 its write p99 was 13 s, and there was no violation.

The rate at which MongoDB can deliver during [bulk updates](bulk-updates.md) was not measured, and the split cursor still has four parts.
