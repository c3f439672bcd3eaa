# Full storage disks were reported as lag

`DiskBudgetIT.stallsBeforeAllDisksAreFullAndStartsOnFullDisks` failed once, at a load average of 200 on 32 cores. It expects `DISK_FULL`, and the stream reported `STORAGE_LAGGING`.

**Cause, from the logs and by reading.** The three nodes that store the written bucket had filled their disks, and two of the log's three members were not among them. The writes were so slow that the lag paused the stream
while its log had 5 MB, so those two members kept their reserve. `DiskGuard` asks only the log's members. On a faster machine the log fills their disks before the lag's limit.

**Fix.** We first thought that storage nodes had to report a full disk to the leader, in a new wire format. But the status already has every node's free space and the partition map. `StorageDiskStall` replaces `STORAGE_LAGGING`
by `DISK_FULL` if every reachable copy of a partition is on a disk that is in its reserve, and names those nodes.

**Test.** `StorageDiskStallTest`. `DiskBudgetIT` is unchanged, and reaches this case only on a slow machine.

**Cost.** None. **Limit.** The leader's own event and log line still say `STORAGE_LAGGING`.
