# From a spool to a leader: a window of reads

## Problem

A stream had one read in flight, so reading, filtering, compression, transfer and decoding ran in series. At the peak a stream of 16,000 writes/s lagged by
seconds while its fetch thread waited for the spool 95% of the time. Spools and streams also broke placement ties by the same node order, so the first reader and the
first stream's leader shared a machine.

All figures are from virtual machines with a tunnelled network: four service nodes of 8 cores, with the measured leader on a node that is not a reader. One flow carries about
90 MB/s, and its speed varies widely between runs. The source's write p99 was above the benchmark's limit in every run. Latencies are p50 / p99 in ms.

## Options

| Option | Verdict |
|---|---|
| The spool pushes | It needs a subscription with its own credits, expiry and recovery after a lost connection |
| Reads that name their predecessor | Chosen. The replies equal those of serial reads, so the stream's checks of counts and digests are unchanged, and the spool keeps only one position for each read |
| Stored blocks, filtered on the leader | Not built. Compressing the filtered reply also halves the bytes, and does so for a stream that reads few events too. It costs the reader about 0.4 cores at 60,000 events/s |
| Zstandard for live replies too | One run each at 30,000 and 60,000 writes/s, whose counterparts without it did not finish. Not adopted: on a fast network it would add latency and CPU |
| Slices of 512 KiB, evaluated on a pool and sequenced on another thread | Replaced. A live batch was smaller than one slice, so its index reads ran in series. Slices are now 64 KiB, and the fetch thread takes those that the pool has not started |

For placement, the metadata has no write rates, so no planner knows which leader is heavy. A reader therefore counts as two leaders, which keeps twelve leaders off the readers
of twelve nodes. That step has a test but no measurement of its own.

## Results

The window and the small slices were measured together, because the runs that were to separate them did not finish. `workloads/full-writes.yaml` has 30,000 writes/s in one stream.
The first four rows are consecutive runs of 30 s, and the last two are a later pair with a larger source machine:

| Build | `spool` | `evaluation` | `raft` | Own share | Cores |
|---|---|---|---|---|---|
| Window | 7.5 / 130 | 2.1 / 16 | 9 / 24 | 29 / 180 | 5.9 |
| Before | 41 / 342 | 9.0 / 35 | 14 / 32 | 79 / 395 | 5.6 |
| Window | 20 / 104 | 4.7 / 37 | 29 / 77 | 73 / 196 | 5.9 |
| Before | 38 / 438 | 10 / 33 | 13 / 29 | 76 / 483 | 5.4 |
| Before | 33 / 184 | 11 / 40 | 16 / 42 | 73 / 246 | 5.3 |
| Window, with Zstandard for live replies and later changes to the log | 8.5 / 48 | 3.3 / 15 | 14 / 47 | 40 / 148 | 6.2 |

For the catch-up, the same writes go to two streams, and the one with 16,000 writes/s is paused for 15 s. The first pair preceded compressed rows and the change to the budget below. In the other runs, the new build also had three later commits to the log.

| Build | Rate over the live rate | The other stream's own share, over the whole run |
|---|---|---|
| Window | 3.2 | 36 / 111 |
| Before | 1.8 | 37 / 154 |
| Window | 4.6 | 18 / 39 |
| Before | 2.1 | 22 / 49 |
| Window | 3.4 | 18 / 52 |

While it advances, the stream reads at about 4.8 times the live rate. It misses 4 where it stands still for about half a second at a time. The background budget and
storage's backpressure can both cause that, and the runs do not say which did.

## What limits it now

- **`spool` is not one hop.** A probe polled both readers' heads from the leader. The events arrived 4.5 ms at the median after the small notice from the same reader, because
  a reader gets about 136 events, or 140 KB, from each fetch, and the bump travels with them. Reading from whichever reader is first would gain only another 0.8 ms.
- **At 60,000 writes/s** one run, with Zstandard for live replies, kept up with an own share of 116 / 328, and one without it lagged by more than 2 s. In the first, the readers were behind the source (`delivery` 135 / 913) with their
  threads mostly idle, so the uncompressed connection from the source is the likely limit. Their batches then grow to megabytes, and `spool` was 73 / 258. The leader's fetch thread used
  at most half a core, and its evaluation pool 1.2.
- `submit` was 1.2 to 1.8 ms at the median, which is one hop on this network, and was left alone.
- Four runs of the new code were ended without a report, because the benchmark's drain had not finished after 23 to 33 s. Drains of 22 s with the new code and of 27 s with
  the old one ended with no violation, so the benchmark's checker is probably just behind the source, but those four runs prove nothing.

## The background budget

Reads were charged as soon as their events had left the reader's memory, which takes about 100 ms. A node that was 89% idle showed a budget of 24 MB/s, because one slow sync sets it
to its minimum, and the floor adds 32 MB/s on 8 cores. A busy stream that had fallen briefly behind could thus be held near its write rate. Reads are now charged from a lag of 2 s on.
`SpoolFlowControlTest` fails for every seed if short lags are charged, or if long ones or copies are not. It also showed that the read after each segment's end was never charged.

## Overload

`workloads/long-overload.yaml` had no re-snapshot and no violation in two runs on different machines of 8 cores. The p99 after the recovery was 69 ms in the first, and 25 s, which fails its limit,
in the second. The second ran a later build, and its source's write p99 was 1,170 ms against 400, so the runs do not separate the machine from the build.

An earlier run recorded `snapshot_s` as infinite without a re-snapshot. In this workload the only path to such a sample is a token that the source refuses, which the benchmark took for
the start of a re-snapshot although a spool can still continue the stream. It now drops that sample once the stream has passed the position. Neither run reproduced it.

## Faults that the simulation found

- When a spool could not read one file at its start, the other parallel tasks outlived the attempt and deleted files under the next one.
- One heartbeat that timed out made the third spool open a cursor on a slow source. A timeout now leaves the last heartbeat valid until it is 1 s old, and `SlowSourceTest`'s case passes 60 seeds.
