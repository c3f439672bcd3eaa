# Backups of more than three nodes restored nothing

- **Found by** an independent model tester.
- **Symptom.** Six nodes were stopped and copied one at a time, as the runbook said. Their restore reported `PARTITION_LOST`, rebuilt the stream, and a client downloaded all 200 unchanged rows again.
- **Cause.** A replica is usable only at a position within the restored log. The runbook assumed that each replica has a member of that log on its own node, which holds only for three nodes.
  With stream shards no order of the nodes works, because each node is a member of some logs and a reader of the others.
- **Fix.** `cluster backup` writes all replicas first and all logs afterwards, with purges suspended in between; see [the options](../../cluster/backup.md). The guards against old disks are unchanged.
- **Tests.** `BackupIT`, `LogBackupTest`, `BackupContentsTest`. They use the new command, so they cannot run without it; the tester's script shows the old procedure's failure.
- **Cost.** A new procedure. The backup's hard links keep replaced files until the operator deletes it. It omits the spools and the client list.
