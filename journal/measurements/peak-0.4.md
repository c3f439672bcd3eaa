# The peak after the changes of release 0.4.0

## Problem

Release 0.3.0 used 27 to 28 cores at the peak against a target of 22, and its own share was 22 / 60 ms or worse against 20 / 45. The steps since then have their own entries:
[wake-ups](wake-ups.md), [the gateway's checkpoints](../gateway/gateway-checkpoint-cost.md), [from an event to the disks](event-to-disk.md), [the spool stage](../replication/spool-latency.md) and
[reconnections](../gateway/cost-of-reconnections.md). This entry records their sum at 163c8df. [Performance](../../docs/performance.md) has the results and the method.

## What was gained

- **The steps' estimates added up to about 4 cores, and the sum shows 1 to 2**: 25.8 to 26.0 against 26.9 and 28.0 for 0.3.0. That release ran on other machines, on which 0.2.0 used 31.9 cores,
  against 34.4 on these. Relative to 0.2.0 on the same machines, 0.3.0 saved 12 to 16% and 0.4.0 a quarter. Each comparison has one run of 0.2.0.
- One rule set fell from 17.5-18.8 to 15.5-16.3 cores. **Its own share was no better, and its p99 was worse**: 207, 84 and 172 ms against 108, 157 and 72. The releases ran on
  different machines, so a regression is not excluded.
- Own share differs by more than two times between runs of one build on the same machines. Three runs cannot resolve a change of a few milliseconds there.
- Two other clusters of the same size ran on the same network for part of the time. A first run of twelve streams was lost, because its setup ended after the start time.

## Stages, p50 / p99 in ms

| Run | `submit` | `spool` | `evaluation` | `raft` | `feed` | Client's legs |
|---|---|---|---|---|---|---|
| Twelve streams | 1.4 / 8 | 3.6 / 28 | 0.9 / 6 | 5.0 / 17 | 1.9 / 12 | 3.7 / 19 |
| Twelve streams, 0.2.0 | 1.6 / 10 | 6.6 / 41 | 1.8 / 14 | 7.9 / 26 | 2.6 / 21 | 4.3 / 18 |
| Twelve streams | 5.7 / 51 | 4.7 / 43 | 1.2 / 32 | 5.3 / 63 | 2.1 / 28 | 3.6 / 22 |
| Twelve streams | 1.4 / 7 | 8.5 / 48 | 1.0 / 12 | 4.3 / 24 | 1.7 / 11 | 3.6 / 19 |
| One rule set | 3.2 / 19 | 15.7 / 100 | 4.8 / 28 | 18.3 / 113 | 5.0 / 27 | 4.0 / 18 |
| One rule set | 1.7 / 8 | 4.1 / 31 | 1.5 / 7 | 10.3 / 24 | 2.4 / 17 | 3.7 / 17 |
| One rule set | 2.2 / 20 | 8.6 / 35 | 2.8 / 14 | 10.9 / 43 | 2.9 / 92 | 4.5 / 39 |
| One rule set, 60,000 writes/s | 5.3 / 46 | 14,400 / 15,100 | 48 / 161 | 827 / 1,090 | 19 / 120 | 6.5 / 53 |

With one rule set, the traces name no collection, compaction or run queue for the service's part of the tail. Nearly all of it is in transfers to and from the leader's machine.

At 60,000 writes/s the readers kept up, and the log did not: entries waited 0.8 s for their commit, and the leader then stopped fetching. One connection of this network carries
[53 to 64 MB/s](../replication/spool-latency.md), and each follower has one for its entries. That limit is the likely cause; this run did not measure the connection.

## CPU by thread, twelve streams

From `/proc`, over 12 s in the fifth minute of the first run. The total was 26.5 cores.

| Threads | Cores |
|---|---|
| RPC event loops | 5.5 |
| Fetching; evaluating events | 2.7; 2.2 |
| Gateway event loops | 4.4 |
| Ratis's threads | 2.9 |
| Storage's apply; its bucket compaction | 1.5; 0.6 |
| RocksDB's flushes; compactions | 1.6; 0.5 |
| Ingest | 1.4 |
| The stall sampler; the admin API | 0.3; 0.2 |

Against the profile of 0.3.0, the gateways are 0.9 cores lower, and the RPC loops and the fetching and evaluating threads are unchanged, although each had a gain in a smaller test.
The machines differ, and no run separates that from the changes to the spool stage, which may cost CPU time.

## Five minutes without a majority

Two machines were killed at second 5 and started at second 305, which took the majority from three streams. No stream re-snapshotted. The last delayed confirmation
that was recorded ended at second 435, so that stream read its backlog at roughly 110,000 source events a second, against a target of 160,000. The outage reached the replacement
timeout, so partitions and members were moving meanwhile, and other streams' confirmations took up to 4 s.

Three generator machines ran out of file descriptors and gave no result. They probably had most of the stalled streams' clients, whose waiting requests each hold a connection.
Of the seven that reported, which had no violation, only one had clients of a stream that stayed without a leader.

## Next, in the order of the evidence

1. Divide a stream's Raft entries between connections. One connection is the likely limit of 60,000 writes/s, of a catch-up and of a [first snapshot](../replication/first-snapshot.md).
2. Profile the fetching and evaluating threads and Ratis's threads at the peak itself.
3. A crash's tail is still the run queue of the machines that take over leaders and clients.
