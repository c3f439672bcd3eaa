# Comparison with the PowerSync service

The target is 20 times the load per core of the self-hosted PowerSync service 1.32.4 ("the peer"), with a confirmation p99
under 1 s. The measured ratio is 35, and 32 in our worst run.

## Method

- Virtual machines of 8 cores (AMD EPYC, family 26) and 32 GiB, OpenJDK 17, Node 24.16. Identical runs differ by up to a
  third in throughput.
- Every process of a service is pinned to the same 4 cores, the peer's storage `mongod` too. Cores are CPU time by
  process ID over the measured minute.
- The source is one MongoDB 7.0.34 (`-O2`, not a debug build) with post-images, loaded again for each run.
- `bench --workload workloads/one-bucket.yaml --scale S --source-uri ... --sync-url ...` drives both, after a warm-up of 30
  or 60 s. For each 1,000 tablets there are 30,000 documents of 1 KB, 73 backend writes/s and 2.1 edits/s.
- Ours: three nodes with default settings and a heap of 2 or 3 GB. Beyond 54,000 tablets there are gateway-only nodes too,
  because a process has 20,000 file descriptors there.
- The peer: one replication process and several API processes, storage version 4, no effective connection limit, log level
  `warn`, V8 semi-spaces of 64 MB, telemetry off, and `replication_batch_size: large` for the snapshot and catch-up.

## Results

Each figure is one run. The runs at the highest load alternated on two machines.

| Measure | sentinel-sync | The peer |
|---|---|---|
| Highest repeated load | 60,000 tablets, 4,500 writes/s | 4,000 tablets, 300 writes/s |
| Confirmation p99 there, ms | 134, 145, 157, 200 | 709, 991, 1,270, 1,294, 1,352 |
| Cores there | 1.62, 1.70, 1.71, 1.83 | 3.93 to 3.98 |
| Tablets per core, median | 35,200 | 1,010 |
| Resident memory there, GB | 6.1 to 6.6 | 4.1 to 4.3 |
| A higher load | 80,000 tablets: p99 167 ms, 2.31 cores | 5,000 tablets: p99 9 to 25 s |
| 2,000 tablets: p99, ms | 17, 20, 23 | 512 (25 s), 545, 598 |
| 2,000 tablets: cores | 0.60, 0.67, 0.76 | 3.31, 3.31, 3.32 |
| `kill -9` of the replicating process, 1,000 tablets: longest confirmation, s | 0.31, 0.31, 0.32 | 56, 57, 82, 84 |
| The same with 4,000 and with 20,000 tablets, s | 0.77; 2.06 | Not run |
| Snapshot of 300 MB, MB/s | 17, 19, 23; 28 to 30 for 1.8 GB | 6.3, 6.4, 7.9 |
| Cores during that snapshot | 3.8 | 1.5 |
| Catch-up of 300,000 updates, per second | 15,600, 22,000, 22,500 | 6,100, 6,400, 8,200 |
| Cores during that catch-up | 2.2 to 3.1 | 1.4 to 1.5 |
| Idle connection: live heap, KiB | 1.3, 2.1 | 38, 39 |
| Idle connection: resident, KiB | 2.3, 7.5 | 63, 71 |

The runs with 60,000 tablets used commit eca2a95. The others used f30b4b1, except for earlier builds in the memory rows, the
`kill -9` with 4,000 tablets and one run with 2,000. With 1,000 tablets only two edits a second sample an outage, so 0.3 s
understates ours: propagation p99 was 0.54 to 0.64 s in those runs.

Per core, our snapshot is only about 1.2 times the peer's and our catch-up 1.6 times: three cold JVMs write three copies on
the same 4 cores. During our catch-up the source used about one core, so its single cursor may be the limit.

Our runs in the table had no violation. Each load run of the peer had one, which was not counted against it: it does not
replicate the document whose `_id` is 0, because it tests the ID for truthiness.

Catch-up pauses the replicating processes, updates every document, resumes them and times one confirmation. Idle memory is
the growth over 10,000 more connections with one bucket each, after a full collection. Our resident figure is mostly heap
resizing; the live heap is the more reliable one.

The peer's standby process waits for a lock of 60 s to expire. The cause of its two recoveries beyond 60 s was not found.

## Asymmetries

| Favors | Difference |
|---|---|
| The peer | Its storage is one journaled `mongod`; ours is three copies with fsync. With three storage members it used 4.33 cores instead of 3.31 for 2,000 tablets (on 6 cores) |
| The peer | It is credited with 4,000 tablets although three of five runs missed 1 s, and its compact job never ran |
| The peer | Our highest load is the generator's limit, with over 40% of our cores unused |
| Us | Its experimental Rust evaluator was not built. It concerns the replication process, which used 0.22 of its 3.95 cores, so it could change the snapshot and catch-up rows but hardly the ratio |
| Us | At our highest load the source had a machine of its own. The peer's source shared 4 cores with the generator, and the two used under 1 |
| Unknown | Its dependencies were resolved from its version ranges, not its lock file. The MongoDB driver was its pinned, patched one. PostgreSQL and object storage were not tried |

## Tuning the peer

Each checkpoint wakes every connection of an API process, so even 1,000 tablets keep one at a full core. More API
processes than cores help at first, probably because the starved replication process publishes fewer checkpoints.

| Tablets | API processes | Pinned cores | Cores used | p99, ms |
|---|---|---|---|---|
| 1,000; 1,500; 2,000 | 1 | 4 | 2.2 to 2.4 | 534; 901; 9,961 |
| 2,000; 2,500; 3,000 | 2 | 4 | 3.3 to 3.4 | 598; 1,036; 5,538 |
| 3,000 | 3 | 4 | 3.9 | 1,028 |
| 4,000 | 2; 4; 8; 12 | 4 | 3.7 to 4.0 | 22,151; 709 to 1,352; 975; 8,651 |
| 5,000 | 5; 6; 12 | 4 | 3.9 to 4.0 | 15,073; 14,025; 24,904 |
| 4,000; 5,000 | 4 | 6 | 5.4 to 5.5 | 594; 1,892 |
| 6,000 | 8 | 6 | 5.9 | 516 |

The last row had latency to spare, so the peer gains per core on a larger machine; its limit there was not found. It would
need 1,640 tablets per core to bring the ratio down to 20. Our first guess, one API process per free core, would have
understated it by 40%.

At 2,000 tablets and 25 s, p99 was 512 ms as configured, 467 with storage version 2 (which also failed at 5,000 tablets),
664 with V8's default semi-space, and over 9,000 with `max_pool_size` and `max_data_fetch_concurrency` at 32.

## Invalid runs of our service

| Run | Cause | Remedy |
|---|---|---|
| 60,000 tablets, source and generator on 4 cores: p99 23 s, 230 violations of `final_convergence` | The source was overloaded, and 110,000 writes were still queued when the 10 s drain ended | A machine for the source |
| 60,000 and 80,000 tablets: p99 291 to 496 ms, scheduler 5 to 65 ms late | The generator saturated its cores and stalled | For the generator: a pre-touched, smaller heap and a higher priority for its scheduler; a warm-up of 60 s |
| 100,000 tablets did not all connect. `kill -9` at 20,000 took 6.4 s, of which the generator's event loop was blocked for 5 | Probably `connect` searching a nearly full range of 16,384 ephemeral ports | Four loopback addresses per gateway |

## Moving a tablet

The Node SDK 1.1.1 moved between the two services on one source, in both checkpoint modes, with an empty upload queue, with
a pending edit, and while it waited for a write checkpoint.

| Move | Empty queue | Pending edit | Waiting |
|---|---|---|---|
| To us | Correct | Correct | Correct |
| To us, with our cursor blocked for 3 s | **Edit reverted** for 3.7 s | Correct | **Edit reverted** for 3.7 s |
| The same after the fix | Correct | Correct | Correct |
| Back | **No change applied** until the next edit | Correct | **No change applied** until the next edit |
| Back, after a local write or in `requests` mode | Correct | Correct | Correct |
| Back with `disconnectAndClear()`, as the guide advised | Empty until the download | **Edit lost** | Empty until the download |

Any of our checkpoints satisfies the peer's small write checkpoint, so a lagging stream showed an older state. A local write
in the app also prevents that, but every app would need it. Instead, a gateway that sees only foreign bucket names makes a
checkpoint request before it admits the session, which costs one stamp per moved tablet. Only the app can fix the move back.
