# The peak after the changes of release 0.3.0

## Problem

The design expected 25 cores instead of 35, and an own share of 20 / 45 ms, from a window of spool reads, a fan-out thread, placement, less copying and
compressed rows. Each step has its own entry. This one records their sum at f8602b3. [Performance](../../docs/performance.md) has the results and the method.

## What was gained

- One rule set improved most. Its own share at the median was 27, 53 and 29 ms, against 91 and 96 ms in two earlier runs on other machines.
- With twelve streams, the cores fell by 12 to 16% against one run of 0.2.0 on the same machines. **Own share did not change.**
- The estimate of 35 cores for 0.2.0 was too high for these machines: two runs had 29.2 and 31.9.

The source's write p99 was over 200 ms in both runs of f8602b3 with twelve streams, and 87 ms in the run of 0.2.0 that followed them. The traces attribute 83 and 88% of the
slowest confirmations' excess to the source. The builds were not alternated, so these runs do not exclude that the new build slows the simulator.
The same holds for propagation, which was worse here and better at a tenth of the peak.

## Stages, p50 / p99 in ms

| Run | `submit` | `spool` | `evaluation` | `raft` | `feed` | Client's legs |
|---|---|---|---|---|---|---|
| Twelve streams, 0.2.0 | 1.2 / 8 | 5.1 / 27 | 1.7 / 8 | 5.5 / 19 | 2.2 / 14 | 4.5 / 24 |
| Twelve streams | 1.9 / 16 | 6.0 / 36 | 1.8 / 11 | 4.6 / 15 | 1.7 / 11 | 4.6 / 24 |
| Twelve streams | 1.4 / 10 | 7.2 / 31 | 1.9 / 11 | 4.5 / 16 | 1.8 / 13 | 3.8 / 25 |
| One rule set | 1.9 / 26 | 7.8 / 28 | 3.1 / 12 | 6.1 / 16 | 1.1 / 29 | 4.0 / 44 |
| One rule set | 4.7 / 22 | 12.5 / 61 | 7.7 / 40 | 12.7 / 37 | 5.8 / 28 | 4.8 / 19 |
| One rule set | 1.4 / 9 | 10.3 / 37 | 3.3 / 12 | 5.9 / 14 | 1.8 / 9 | 3.7 / 21 |

`spool` is the largest stage, at four times or more the 1.4 ms of one hop. The window made it slower where one read at a time had kept up: here, and by 2 ms at p99 at a tenth of the peak.

## CPU with twelve streams

One profile of all 36 processes for each build, in the fifth minute of load and on different machines. The first is f8771df, which is 0.2.0 with early fixes and the changes to measurement.

| Cores | f8771df | f8602b3 |
|---|---|---|
| RPC event loops | 5.7 | 5.5, of which 3.8 in Netty, TLS and the kernel |
| Gateway event loops | 4.2 | 5.3, of which 1.0 decompress rows |
| Fetching and evaluating events | 1.9 | 4.8, of which 1.6 compress rows |
| RocksDB flushes; compactions | 2.4; 2.1 | 1.3; 1.2 |
| LZ4 on RPC frames, which is partly in the rows above | 2.3 | 0.4 |
| Stall sampling, while traces are read | 0.45 | 0.49, above the target of 0.3 |
| Total | 28.1 | 27.1 |

Compressing and decompressing rows costs 2.6 cores, which is most of what it saves in LZ4 and flushes. The benchmark's text gains nothing from a dictionary.
The bytes written per source byte rose from 36.5 to about 40, against a target of 15. Entries that are appended ahead of their checkpoint add a fifth on one stream; the rest was [later found](event-to-disk.md) to be mostly an error of the counter.

## Failures and twice the writes

During the rolling restart, 52% of the slowest confirmations' excess was in `spool` and 26% in `evaluation`, and 70% of it coincided with threads that waited for a core. Its p99 of 1,360 ms is worse
than the 770 ms of one run of 0.2.0, which had 32 s between machines. The runs differ in more than the build, and the cause is not established.

At 60,000 writes/s the readers kept up (`delivery` 6 / 45 ms), and the streams did not: `spool` had a median of 25 s, and `evaluation` of 78 ms. The path from a spool to the leader is therefore the next limit.
Reads that lag by over 2 s are charged to the background budget, which may keep such a stream behind. That was not tested.

## Next, in the order of the evidence

1. `spool`: find why a lagging stream reads more slowly than it is written, and why the window is slower at low rates.
2. CPU after a failure: the machines that take over a leader or restart are saturated.
3. The RPC event loops, whose 25,000 messages a second cost more than their bytes.
