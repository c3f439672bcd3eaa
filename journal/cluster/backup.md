# A backup of a running cluster

[Copies of single nodes did not match](../bugs/cluster/bug-rolling-backup-rebuilds-stream.md). For each partition, some replica must be at an index from the log's first to its last entry.

| Option | Verdict |
|---|---|
| Stop all nodes for the copy | Correct, but no edit is confirmed for the time of a copy of 2 TB |
| Suspend the purges, and copy every node's storage and then every node's logs | The logs would have to keep hours of entries, and each entry takes heap: 280,000 for each GiB |
| Roll a replica back to the log's end | Compaction deletes the versions for that after a minute |
| Let a restored log skip to a replica that is ahead | The document index would no longer match storage, and a fork could not be told from a backup |
| Two rounds of file system snapshots | Needs such a file system, and still a suspension of the purges |
| **Hard links in the same order, on the running nodes** | Built; the others were rejected on paper. The purges wait for seconds, and the copy can take any time |

A member's backup ends at its applied entry, so it has only committed entries. A closed segment is linked only if a committed entry follows it: a restart renames the last segment and appends to it,
which would change the backup through the link.

A forgotten backup would grow to the size of the data and stall the streams, so a node deletes it when its disk reaches the reserve. It renames the directory first, so that a copy in progress fails.

**Run.** Twelve node processes with four stream shards on MongoDB 7.0, on a machine with a load of 130 on 32 cores, under about 1,500 inserts a second of 2 KB. Five backups took 2.2 to 3.2 s each, with the command's JVM.
The slowest confirmation took 256 ms meanwhile, and 167 ms before. The copies were spread over 40 s. After the restore the stream kept its ID, no replica was discarded, two clients downloaded no row, and `verify` found no difference.
One node, and three replicators with three storage nodes, gave the same result; on the latter a backup took up to 11.6 s, with the machine busier. No backup of a large data set was timed.
