# The baseline

The tag `baseline` is commit 74d2f334bc93f5165a17f95cea443d5aff295abf, where the demo and the checked benchmark first ran end to end.

Both commits ran the "Tenth" command of [docs/performance.md](../../docs/performance.md), alternately, on a quiet machine of 32 cores:
40,000 tablets and 3,000 changes/s. No run had a violation.

| | `baseline` | 76143ea |
|---|---|---|
| Confirmation p50, ms | 12.7; 11.8; 12.5 | 11.8; 12.6; 12.1 |
| Confirmation p99, ms | 31.6; 27.1; 37.1 | 24.3; 31.0; 26.5 |
| Cores | 4.97; 4.85; 5.01 | 2.77; 3.18; 2.86 |
| Propagation p99, ms | 82; 82; 82 | 165; 167; 167 |
| Twelve snapshots of about 1.2 GB in all, s | 29.4; 23.2; 24.8 (40 to 51 MB/s) | 21.9; 20.0; 19.4 (54 to 61 MB/s) |

The gain is 42% of the CPU, paid for with slower propagation to tablets that wait for no confirmation. The difference in confirmation
latency is within the noise at this scale; at [full scale](full-scale.md) the p99 fell from 26 s to 167 ms.

Catch-up was not measured on this commit. The first build with that benchmark drained 70,000 to 84,000 changes/s on one node
([replication-throughput.md](../replication/replication-throughput.md)).
