# One budget for background work

## Problem

Scan yielding, the copy rate and reader priority each inferred contention from a latency that included the source or another node: a barrier's round trip, a read of the head,
a reader's lag. When the source was slow they throttled work on idle machines, which made nothing faster. They also did not know of each other, so there was no order among them.

## Design

`BackgroundBudget` is one token bucket per node. Work of a higher priority may run it further into debt, which leaves nothing for a lower one, so no queue is needed. The floors
are per core, because a fixed floor either starves a large node or saturates a small one. The sync delay is sampled from the logs' indexes, so appends do no extra work.

## Gain in simulation

`BackgroundBudgetTest` models one queue of 400 MB/s, half of it used by the foreground, and background work with 32 chunks in flight. It is a queue model, not the protocol's simulation.

| Limited resource | Background rate without and with the budget | Mean foreground delay without and with it |
|---|---|---|
| Cores | 199 and 170 MB/s | 81.5 and 2.8 ms |
| Disk | 199 and 174 MB/s | 81.5 and 10.6 ms |

With a source that lags by 1 to 86 s, no request of any kind was delayed in eight seeds. My first version of that test included a lag of 0.3 s and failed: the source then delivered
enough to load the node to 85%, so the throttling was right and the test's premise was wrong.

## Real processes

`snapshot-at-peak.yaml` at scale 0.005 with a tenth of the cold data, on three nodes of two cores. Other programs kept the machine's 32 cores at a load of 35 to 75, so these single runs
show no gain and establish no difference in latency.

| Source's scan rate | Variant | Twelve first snapshots of 1 GB, without clients | Confirmation p99 during two scans |
|---|---|---|---|
| 4 MB/s after the setup | No throttling | 39 s | 48 ms of 56 samples |
| | Scan yielding | 68 s | 37 ms |
| | The budget | 74 s | 39 ms |
| 400 MB/s | No throttling | 78 s | 135 ms of 395 samples |
| | The budget | At 95% when the run was stopped after 170 s | Not reached |

The runs with the slow source ended before their re-snapshot did, so all three failed the check of final convergence.

**The cost.** The budget cannot tell its own work's contention from another program's. On a machine that others saturate, scans run at their floors even if no client waits, where scan yielding
did not throttle at all. That probably explains the last row.

## On idle machines

`workloads/snapshots.yaml` on six virtual machines of 8 cores, one run each, with no violation. The budget costs nothing there.

| Release | Twelve first snapshots of 10 GB | The slowest re-snapshot under load |
|---|---|---|
| 0.2.0, with scan yielding | 119.8 s | 22.9 s |
| The budget (00fb5d1) | 119.4 s | 25.1 s |

## Not measured

The gain on dedicated machines, the repair rate against the deleted policy, and whether 3 ms is the right scheduling delay for a node that only its own snapshot saturates. The budget has no signal for a
saturated network, which the deleted copy rate policy had. If first snapshots are too slow, try ignoring the signals while a node has served no confirmation and has no reader.
