# Ratis over the cluster RPC

## Problem

Ratis's gRPC transport needs a second port and TLS setup, and a thread per follower and group. Every confirmation waits for one
Raft commit, and failover counts against the 2 s failure limit.

## Design

- `PipelinedAppender` has no thread. The appending thread sends, the I/O thread handles replies, and a follower appends on the I/O
  thread unless the term changes. Heartbeats, small entries and large entries use separate connections.
- Followers learn of a commit with the next entry or heartbeat, since live feeds come from the leader.
- Ratis allocates a direct buffer of the maximum entry size per group, so 32 MiB entries are split into 500 KB records.
- Snapshots are written only when a follower needs one and are sent by our own code.
- Barriers commit an empty record, because Ratis's linearizable read can be stale on a deposed leader.
- Ratis checks its quorum only when idle and commits nothing before its own disk has synced. `LeaderWatchdog` covers both.

[ratis-overrides.md](ratis-overrides.md) lists every override with its gain.

## Measurements

Three JVMs (JDK 17, G1, 2 GB) on loopback and one disk. **The 32-core machine had a load average of 60 to 215 from other work**,
and warm-up was 10 to 30 s. Latencies and throughput show little; CPU and heap are indicative. CPU is the sum of three members,
load generator included.

Twelve groups, 200 entries/s of 2 KB each, one run per row, JIT time included:

| Variant | Load | CPU ms/entry | p50 / p99 ms | Live heap, MB |
|---|---|---|---|---|
| gRPC | 90 | 2.81 | 55 / 278 | 217 |
| Ours | 61 | 2.15 | 8.3 / 43 | 35 |
| Ours | 146 | 1.95 | 5.0 / 46 | 71 |
| Ours, Ratis's metrics on | 141 | 1.94 | 5.3 / 115 | 114 |
| Ours, 4 MB preallocation instead of 256 KB | 176 | 1.94 | 9.0 / 74 | 63 |
| Ours, second follower batched every 20 ms | 130 | 1.83 | 3.1 / 23 | 70 |

Disabling Ratis's metrics was expected to save CPU and saved only heap. Batching the second follower was expected to save 30% and
saved 6%; it also gives up racing two disks, so it was not kept. The profile is flat apart from `fdatasync` (20%). By thread: log
worker 33%, I/O 22%, apply 10%, Ratis's reply executor 8%, its commit thread 7%.

One group, sixteen 1 MB entries in flight, two alternated runs, JIT time excluded:

| Variant | MB/s | CPU ms/MB |
|---|---|---|
| gRPC | 115; 123 | 20.6; 19.5 |
| Ours, 2 MB records, one cached segment | 114; 123 | 16.4; 17.4 |
| Ours, 500 KB records, two cached segments (kept) | 131; 101 | 14.9; 16.6 |

The last row changes two things that a profile showed: Netty zeroed an unpooled buffer for each large request (7% of the leader's
CPU), and the leader reread evicted segments (6%). Ratis's pure-Java CRC takes another 13% and cannot be configured.

Fault to the first commit of each new leader, twelve groups at 100 entries/s, three faults per cell, load about 115:

| | Ratis's timer, 250 to 400 ms | `ElectionTimer` (kept) |
|---|---|---|
| SIGSTOP | median 672, max 1,482 ms | median 491, max 563 ms |
| kill -9 | median 598, max 839 ms | median 535, max 1,480 ms |

Two of the last cell's 26 elections exceeded 1 s, when both survivors were JVMs that had just started; [library-review.md](../reviews/library-review.md)
has two causes. With 200 ms added to the leader's syncs, a new leader committed after 743 to 879 ms.

The first watchdog compared the leader's disk with the fastest follower's, and handed over by chance when bulk load saturated
all disks. It now needs the leader to be behind all followers, one of which answers within 100 ms (613 ms in one repeat).

A snapshot of 3 GiB in 48 files arrived intact in 35 s, throttled to 100 MB/s, with sender and receiver in one 192 MB heap. Sixty
nodes in one JVM used 0.03 cores each when idle, all noticed a closed port within 300 ms, and restarted together in 1.3 s.

## Running the benchmark

```sh
mvn -q -pl cluster -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
for node in 0 1 2; do
  java -cp "cluster/target/classes:cluster/target/test-classes:$(cat cluster/target/classpath)" \
    io.sentinelsync.cluster.raft.RaftBenchmark $node 11100 /tmp/raft-benchmark/$node 12 2000 200 &
done
```

The gRPC rows came from a plain Ratis server that was passed to `RaftBenchmark.runLoad`, with 300 to 600 ms timeouts, no appender
wait, no metadata entries, 256 KB preallocation and two cached segments.

## Not tried

- Fewer entries. At about 2 ms of CPU each, pacing checkpoints and barrier reads should gain more than anything in the transport.
- Skipping the commit event for the second follower's acknowledgement, which wakes a thread for nothing.
- One write-ahead log for all groups of a node. It would merge syncs, but Ratis has no plug-in point for its log.
- Other segment sizes than 8 MB, and ZGC.
