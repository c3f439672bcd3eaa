# The simulated source

## Problem

The simulator must be durable, present 2 TB, and never limit a benchmark: 30,000 writes/s of 1 KB under twelve cursors,
160,000 events/s on one cursor, and scans at 800 MB/s. [full-scale.md](../measurements/full-scale.md) and
[simulator-at-peak.md](simulator-at-peak.md) have the later work on the first rate. Every figure below
comes from a 32-core machine shared with other work, at a load average of 26 to 126.

## Decisions made on paper

- **Routers and a primary**, instead of a full replica on every node. Applying a write costs about 45 µs of CPU, so nine
  replicas would need 12 cores at peak and three need 4. Routers hold no data, follow the log once per node and generate
  seeded documents themselves. The price: the primary sends the log to every router that has a cursor, and serves all
  changed documents to scans.
- **The Raft log holds commands**, which every voter executes. Logging post-images would save the followers' reads, but
  makes an update ten times larger and needs speculative state on the primary.
- **Added write latency comes before the commit.** After it, it would overlap the delivery delay and make confirmations
  look about 2 ms better. A router waits for the drawn latency minus its running 80th percentile of real commit time.
- **Key order and BSON scanning are the adapter's classes.** A shared defect could hide, so `MongoCompatibilityIT` compares
  the simulator with MongoDB on mixed `_id` types. Of its 117 commands one differed at first: the projection `{_id: 1, a: 0}`.

## The apply thread

The first cluster run (9 nodes, 12 cursors, bulks of 20, updates uniform over 20 million of 2 billion documents) fell
behind 30,000 writes/s. Its later phases, two rounds each:

| Phase | Result | Cores, all nodes |
|---|---|---|
| Unpaced bulks of 500 | 20,200 and 16,400 writes/s | 5.1 and 3.6 |
| One cursor catching up | 101,000 and 126,000 events/s | 1.1 and 2.8 |
| Eight scans filtered by region | 147 and 137 MB/s | 6.3 and 3.4 |

Each scan there began at the first key, so the primary first had to filter all changed documents below its region. The
benchmark now starts each scan at its region. A real snapshot still pays that cost once per stream.

A profile of the state machine alone (entries of 40 updates, 1.2 million writes) put 48% of its thread in RocksDB reads,
16% in RocksDB writes and 7% in applying the update. Each row adds to the one above. It is one run, in three consecutive
parts, and the machine's load doubled from the first row to the last:

| Change | Apply thread, CPU µs per write | Written |
|---|---|---|
| Shared defaults, without compression | 27.7, 31.9, 36.2 | 4.8 GB |
| Bloom filter on memtables | 26.3, 27.0, 32.9 | 4.8 GB |
| Unpartitioned indexes and filters, outside the block cache | 26.1, 26.0, 25.7 | 4.8 GB |
| Documents in blob files | 24.4, 26.8, 29.1 | 2.9 GB |

All three are kept; blob files for the disk, which the service's logs share. 30,000 writes/s allow 33 µs, so the margin
is small. Added afterwards and **not measured**: parallel reads for entries of 64 statements or more, and a page of
read-ahead for cursors that catch up. A second cluster run, at a load average of 124 to 147, did not finish in 200 s.

## Wrong first versions

- `$sample` scanned all inserted documents, so splitting a snapshot took time in proportion to the collection. It now
  reads an index of one key in 32: 0.3 s for 1,000 samples of a billion seeded and 200,000 inserted documents.
- `SkipLostHistory` also skipped on cursors that had delivered events. No consumer can detect that between two sentinel
  writes, and MongoDB returns error 136 there.

## Not tried

Measure with `SimulatorBenchmark` (tools/simulator/README.md), also with single-write commands, which have not been measured.

1. Overlap the RocksDB write of one entry with the execution of the next, or execute independent keys in parallel.
2. Keep two Raft entries in flight. With one, the apply thread idles during each replication round trip.
3. Use the slack of the configured latency to form fewer entries.
4. Fewer nodes, or a longer warm-up: 30 s into the second run, JIT compilation took 39% of a voter's CPU and 63% of a router's.
5. A low-pause collector on the primary, whose pauses add to every write's latency.
6. Serve the log and changed documents from followers, if the primary's network becomes the limit.
