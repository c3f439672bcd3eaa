# Sentinel writer and repair

These choices were made by reasoning about interleavings; `SentinelUpdaterTest` and `SentinelServiceTest` have one test for most of them.

**An epoch is "installed" in a separate step.** Without the flag, a node that finds an older epoch in the source cannot tell a repair that has
not happened yet from a restore of an old backup. Writing the current epoch's floor again in the second case would reuse counters. With the flag,
bumps start only after installation, so any bump that matches nothing under a current record is damage. That decision needs no read of the
sentinel, which could be stale. It costs one more metadata write per repair.

**A bump requires at least the writer's last acknowledged counter.** A restore within the same epoch is then caught before a counter is issued
twice, unless the writer changed too; streams' own checks cover that case. Sharing this bound between writers was rejected: a writer on a deposed
primary would see a lower counter and start a needless re-snapshot of everything.

**A sentinel ahead of metadata is adopted.** "Never overwrite a later epoch" alone would block forever after the loss of the cluster. Metadata
is read linearizably after the sentinel, so a later epoch is certainly foreign, and the cluster continues above it. Values above 2^46 are
treated as damage instead.

**Heartbeats start only when a stamp is 50 ms overdue.** The cluster's failure detector takes about 500 ms and cannot tell whether the writer
reaches the source. Dedicated heartbeats carry that fact and cost nothing while bumps are fast. By construction, a dead writer is replaced at once,
a paused one in at most 400 ms, and one that is cut off from the source in at most 750 ms. A failed bump does not cause a switch: the
writer retries it on another source server, because dropped acknowledgements would otherwise keep several writers active.

**Bumps are spaced 3.6 ms apart**, 278 per second, so that jitter does not put 301 into one second at the source. A token bucket would save
that wait only at low load; at 833 requests/s the writer is always busy.

## Measured failover

Three service nodes and three simulator nodes on one overloaded machine (load average 108 on 32 cores), nine checkpoint requests per second with a
median of 31 to 52 ms. No request failed and no stream re-snapshotted.

| Fault | Slowest checkpoint request |
|---|---|
| SIGSTOP of the writer for 5 s (two runs) | 409 and 456 ms |
| The same while it also led the stream | 956 ms |
| SIGKILL of the writer while it also led the stream | 398 ms |
| SIGSTOP of each source node in turn for 5 s | 57, 1,072 and 725 ms |
