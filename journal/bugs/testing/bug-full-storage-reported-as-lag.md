# Full storage disks can be reported as lag (open)

`DiskBudgetIT.stallsBeforeAllDisksAreFullAndStartsOnFullDisks` failed once, at a load average of 200 on 32 cores. It expects `DISK_FULL`, and the stream reported `STORAGE_LAGGING`.

**Cause, from the logs and by reading.** The three nodes that store the written bucket had filled their disks, and two of the log's three members were not among them. The writes were so slow that the lag paused the stream
while its log had 5 MB, so those two members kept their reserve. `DiskGuard` asks only the log's members. On a faster machine the log fills their disks before the lag's limit.

The stream stalled visibly and lost nothing, and the remedy of that reason names the storage nodes' disks. A fix needs storage nodes to report a full disk to the leader, which changes a wire format. The test is unchanged.
