# Fault campaign

The goal was at least 500 random faults on one commit with no violation and no manual step. Each run had its own local
cluster of 3 to 5 nodes and a simulated source on one virtual machine of 8 cores. Node logs were read too, because several of the
defects below caused no violation.

## Random faults

`random-faults.yaml` ran with default settings, at full scale in the first row and at `--scale 0.5` afterwards.
`long-random-faults.yaml` ran at `--scale 0.25` with settings that make slow paths frequent: `replacement_timeout` 2 or 6 s,
`settle_time` 3 s, `flush_interval` 1 s, `compaction_delay` 2 s, `resume_window` 30 s and `max_log_bytes` 4 MB. In those runs a
script also sent the simulator a fault that the workload format lacks (duplicate writes, frozen sockets, held streams, unlabeled
errors) every 9 s on average; these are not counted.

| Commit | Workload | Runs | Faults (overlapping) | Writes | Confirmations | Result |
|---|---|---|---|---|---|---|
| 817e225 | random | 7 × 200 s | 200 (90) | 1,172,479 | 79,051 | No violation; defects 2 and 3 |
| e5e1357 | random | 6 × 300 s | 308 (139) | 747,153 | 50,978 | No violation |
| e5e1357 | random, seed 27 | 1 × 300 s | | | | **Hang**: 1,706 lost answers, 409 tablets not current; defect 1 |
| b12dfe9 | long | 9 × 300 s | 313 (286) | 561,091 | 37,613 | No violation; one node exited (defect 5); defect 10 |
| 8ab3b3a | long | 9 × 300 s | 342 (309) | 562,537 | 38,252 | No violation; defect 10 |
| f4b048f, before its last rebase | long | 9 × 300 s | 348 (313) | 561,372 | 37,912 | Clean |
| 7851e0c | random, seeds 23 to 29 and 210 | 8 × 480 s | 646 (288) | 1,585,188 | 108,990 | Clean |
| 187a315 | random, seeds 73 to 77, 79 and 710 | 7 × 480 s | 585 (268) | 1,388,489 | 95,204 | Clean |
| 187a315 | long, seed 310 | 1 × 480 s | 49 (42) | 99,352 | 6,727 | Clean |
| 76143ea, after the speed work | random, seeds 9085 to 9091 | 7 × 600 s | 574 | 1,730,202 | 127,035 | Clean |

"Clean" means no violation, no unplanned exit, no re-snapshot without a cause, and recovery after every group of faults. Faults
are drawn evenly from the 16 kinds. A seed fixes their sequence but not their timing, so repeating seed 27 proves little; the
regression test does. Some runs have the verdict `invalid` because the generator was over 5 ms late on a saturated machine. That
affects latencies, which are not reported here, and none of the checks. In the first row, 15 restarts of one simulator node failed
because the machine's ephemeral ports overlapped the cluster's; later runs used `--base-port`.

`migration-under-faults.yaml` at 1% (4,000 tablets, 55,709 writes, 2,486 confirmations, five faults) had no violation on
817e225, 7851e0c and 187a315.

## Separate machines

Five service nodes with mutual TLS and three source nodes each had a virtual machine of 2 cores. A power loss discarded unsynced
writes. The load was that of `random-faults.yaml`, with a client timeout of 2 s. Two runs, of 600 s just before b12dfe9 and of 290 s
on 8ab3b3a, made 735,726 writes and 53,880 edits, with no violation and no re-snapshot. Each fault ran once or twice.

| Fault | Longest confirmation |
|---|---|
| Power loss of one node; of one source node | 3.3 s; 3.0 s |
| A founder destroyed, and replaced by an empty machine | 3.2 s |
| One node partitioned for 12 s: both ways, outbound only, inbound only | Under 2.5 s |
| Two leaders partitioned from the source for 12 s | 2.9 s |
| Two nodes partitioned from the other three for 15 s | 17.5 s |
| A full disk on one node, which stopped with the remedy and later rejoined | Under 2.5 s |
| Power loss of all service nodes, restarted after 5 s | 33 s |
| Power loss of the service and the source together | 52 s |

`hot-counter.yaml` on five service machines of 8 cores: twelve streams and 5,014 requests/s for 60 s caused 105 sentinel writes/s
(119 at most), with confirmation p99 44 ms and no violation. With everything on one such machine, the load overwhelmed it, the
generator could open no more sockets, and most requests stayed unanswered.

## Defects found

| | Defect | Fix | Test |
|---|---|---|---|
| 1 | With two of three members empty and the log purged, the leader sent snapshots only after its first commit, which needed one. The metadata group never recovered | Send snapshots at once, with the stored configuration | `RestartTest.restartedMemberRestoresTwoWipedOnesBySnapshot` |
| 2 | Status showed no problem while a member was catching up, so the next restart took the quorum away | `recoveringLogCount`, listed in `problems` | `DiskFaultIT` |
| 3 | After a power loss of all nodes, storage asked a member that was rebuilt from a snapshot, took "purged" as final, and deleted an intact copy | Wait for restarting members | `FeedTest.waitsForRestartingMemberWhenAnotherHasPurgedThePosition` |
| 4 | A source that gained a shard was checked only when a cursor reopened, and a failover during `listShards` counted as one shard. Answers could be early | Check at each collection poll and close the cursor | `SourceBehaviorIT.stallsWithRemedyWhileSourceIsSharded` |
| 5 | A removed member stopped its whole node: Ratis reports why it closed only afterwards, under another lock than we assumed | Wait for the reason | `ReplicatedLogTest` covers the removal but cannot force the race |
| 6 | A Ratis 3.3.1 leader that is elected in a joint configuration logs the new one at once. After a replacement, {a, d} of the new voters and {b, c} of the old could both commit. Found by reading, not observed | Change one voter at a time, so that all majorities intersect | `ReplicatedLogTest.replacesMemberByAddingAndThenRemovingWhileItKeepsRunning` |
| 7 | That leader keeps the removed voter's appender. Adding the voter again failed, and so did every later change | Step down once | `RestartTest.removedMemberRejoinsAfterElectionInJointConfiguration` |
| 8 | A member that restarted with a joint configuration never campaigned, even with the best log | Activate it without waiting for a message | `RestartTest.newMemberWithJointConfigurationCampaignsWhenItHasTheOnlyLog` |
| 9 | A starting gateway answered 404 for a moment. Stopping nodes and closing logs printed stack traces | Load the rule sets before listening; coded errors | The status check in `RecordingTablet`; `RpcTest` |
| 10 | The benchmark compared re-snapshots with the planned times of their causes, so it reported caused ones and could excuse others | Use the times at which the faults ran | `ReportBuilderTest` |

Faults of up to 4 s never outlast the replacement timeout, so the default campaign changes no membership. Defect 5 needed the long
workload. Defects 6 to 8 came from a throwaway in-process driver on `TestGroup`, which stopped and wiped members within milliseconds
of a membership change: 8 of 14 groups hung within 100 s. After the fixes, 32 groups completed about 400 rounds without a hang or a
lost entry. It missed a related hang, in which only the leaving member has the joint entry; 3fdc7da fixes that.

## Not covered

- The data was tens of megabytes, so copies, snapshots and restarts took seconds. Faults during a copy of hours were not tried.
- A group of overlapping faults destroys or restores one disk at most.
- Restores of the source and skipped events are in `ResnapshotIT` and the deterministic simulation, but did not overlap with
  faults of real processes.
- Confirmations stall while a stream's majority and the metadata's majority are on different sides of a partition.
