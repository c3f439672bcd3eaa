# Overload and other workloads

All runs used virtual machines of 8 cores that also ran the source and the generator, with JDK 17. None had a violation.

## Other workloads

`bench --scale-down --no-pinning --scale S`, five nodes, near 19b4483. Each figure is one run.

| Workload | S | Confirmation p99, ms | Limit | Cores | Other |
|---|---|---|---|---|---|
| `heavy-skew` | 0.02 | 40; 25; 27 | 100 | 1.4 to 1.6 | Propagation p99 203; 186; 199 ms |
| `slow-readers` | 0.02 | 24; 25; 28 | 100 | 1.4 to 1.6 | Propagation p99 174 ms |
| `large-documents` | 0.05 | 34; 48; 70 | 250 | 1.5 to 1.6 | Photos p99 153; 155; 395 ms |
| `bulk-load` | 0.03 | 68; 86 (worst window) | 1,000 | 1.7 to 1.8 | 22; 21 ms afterwards |
| `mass-reconnection` | 0.02 | 95; **143**; **134**; on another machine 76 | 100 | 1.8 to 2.2 | Catch-up p99 0.6 to 0.7 s |
| `snapshot-at-peak`, `--cold-data 0.02`, afb6758 | 0.01 | 78 | 100 | 2.8 | Snapshot in 1,315 s of 1,400, with throttled scans |

In the missed `mass-reconnection` run that was examined, the tail came from two bursts of over 5 service cores in the first 30 s of
the return, which saturated the machine. Their cause was not isolated. At afb6758, `slow-readers` missed at 0.04 (182 ms) and
`mass-reconnection` at 0.03 (412 ms, and 170 ms with paced cursors).

## Overload

`overload.yaml` gives three nodes of one core 6,000 checkpoint requests/s for 25 s, and later 3,000 writes/s for 35 s, each of
which goes to five streams and about twenty tablets.

| Run | 503 responses | Longest confirmation, s | Peak resident, GB of 9.7 | p99 30 to 50 s after the requests, ms | p99 80 to 100 s after the writes, ms (limit 500) |
|---|---|---|---|---|---|
| 1 | 135 | 80 | 7.0 | Under 58 | Under 54 |
| 2 | 144 | 91 | 6.9 | 33 | **3,539** |
| 3 | 1,284 | 110 | 6.7 | 50 | **17,302** |
| 4 | 3,013 | 154 | 6.7 | 69 | **48,234** |

Every run recovered by itself, the slowest about 135 s after the writes, with no restart and no re-snapshot. Three missed the
file's recovery limit, which was chosen before the first run and was left unchanged.

- **Writes cannot be shed.** The cursor stayed within retention only because the burst (240 MB) was smaller than the source's log
  (400 MB). A longer one would end in a re-snapshot. Replication has no priority over tablets' reads from storage, which took an
  eighth of the CPU.
- **The default limits produced no 429.** Requests queued, and the generator failed to open further sockets. With
  `max_pending_requests: 100` the nodes sent 60,733 responses with 429, but the longest wait was 47 s against 20 to 46 s: the
  refusal follows the connection and the token check, and the generator retries after 100 ms. The default stays.
- **A busy gateway evicts operations after 300 ms**, so its late sessions read storage. Keeping them for 3 s cut the longest
  confirmation of a shorter burst from 89 to 48 s, in one pair of runs. It was not kept, because its cost in collection pauses at
  the peak was not measured. Evicting by age only while no session is queued [was built later](gateway-isolation.md).

## Memory per idle tablet

Growth of one node (`-Xmx1g`) from 2,000 to 14,000 idle HTTP streams, each with five empty buckets of its own. KiB per tablet in
three alternated runs, without the kernel's socket memory:

| | Resident | Resident, after a full collection at both ends | Live heap |
|---|---|---|---|
| Without TLS | 9.4; 12.2; 13.0 | 9.9; 10.3; 11.6 | 5.2 |
| With TLS | 14.6; 15.1; 15.1 | 16.9; 17.7; 17.7 | 6.9 |
