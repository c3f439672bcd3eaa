# Tail latency at a tenth of the peak

## Problem

The scaled-down peak workload passed with a tenth of its documents and 40 s of load (run A), but failed once with all of them and
300 s (run B). That host stole much CPU time, so the cause could be the host or a stall in the service.

## Method

`bench --scale-down`: 40,000 tablets, 3,000 writes/s, twelve streams, five nodes pinned to 2 cores each, the simulator on 8 and the
generator on 12. One virtual machine of 32 cores with one disk, JDK 17. Runs 1 to 3 also recorded safepoints, each thread's CPU
time and run-queue wait every second, and the latency of a separate 4 KiB `fdatasync` every 20 ms. They had no violation.
"Nice" is one line that was not kept: `Env.lowerThreadPoolCPUPriority(Priority.LOW)`, which runs compactions at nice 19.

## Runs

Latencies are confirmations of the probe cohort in ms. The limits are 50 at p99, 250 at p99.9, and 4.2 cores. One run per row.

| Run | Code | Documents; cold data | Warm-up + load, s | Snapshot, s | p50 | p99 | p99.9 | Max | Cores (highest second) | Load average; stolen cores | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| A | Earlier | A tenth | 40 of load | | | 38 | | | 3.9 | | Passed |
| B | Earlier | All; 0.01 | 60 + 300 | 248 | 17 | **942** | | 4,200 | Median 4.0 (9.4) | Much steal | **Failed** |
| 1 | 6103724 | All; 0 | 60 + 200 | 133 | 13.1 | 36.4 | 88 | 186 | 3.96 (7.5) | 20; 0.11 | Passed |
| 2 | f30b4b1, nice | All; 0.01 | 60 + 300 | 179 | 14.1 | 39.4 | 90 | 130 | 4.00 (6.8) | 22; 0.27 | Passed |
| 3 | f30b4b1, nice | A tenth; 0 | 40 + 90 | 24 | 28.9 | **168** | 219 | 262 | 3.89 (6.3) | Injected contention | **Failed** |

Runs B and 2 used the unmodified workload. The p99 of `bump_wait` was 2,000 ms in B, 8 in run 1 and 10 in run 2; that of
`delivery` was 150, 25 and 25. In run 3, real-time processes occupied cores in bursts of 2 to 10 ms:

| Seconds | CPU time taken | p50 | p99 (about 500 samples) | Max |
|---|---|---|---|---|
| 0 to 18 | None | 15 | 72 | 87 |
| 20 to 40 | 30% of the service's cores | 28 | 88 | 122 |
| 45 to 65 | 30% of the simulator's cores | 31 | 77 | 188 |
| 70 to 90 | 45% of both | 92 | 203 | 262 |

## Findings

- **Run B was not reproduced, and its cause is unknown.** Uniform CPU contention does not explain it: that raises the median and
  caused no stall of seconds. B's normal median and long `bump_wait` suggest a few episodes in which sentinel writes were blocked.
- **The disk is a candidate.** During run 2's snapshot, the separate sync took up to 120 to 320 ms in each of ten consecutive
  seconds, and later 498 ms, while write throughput fell. Two leaders handed over in those seconds, and one stream was shown as
  `stalled` once. All Raft logs of the service and the simulator share this disk. No such episode occurred under measured load.
- **Compaction causes the CPU peaks.** It takes almost one of a node's two cores; on average 0.83 cores in run 1 and 0.50 in run 2.
  In run 1 all nodes began within 65 to 80 s of the start of the load. The mean confirmation took 13.8 ms while no node compacted
  and 16.5 ms while three or more did.
- **G1 pauses coincide with many of the slowest seconds.** Run 1's two slowest had remark pauses of 72 and 42 ms that expanded the
  heap. Of run 2's 16 slowest, eight had a pause of 45 to 80 ms, two a sync of over 60 ms, and six no clear cause.

## Decision

No change. Nice 19 showed no clear gain: a node's I/O threads waited for a core for 210 ms per second during compaction and 91
otherwise in run 1, and for 199 and 106 in run 2. The runs also differ in data and steal. A low priority could starve compaction on
a busy machine.

Not measured here: a fixed, pre-touched heap (see [JVM options](jvm-options.md)), a rate limit for compaction, and a separate disk
for the simulator.
