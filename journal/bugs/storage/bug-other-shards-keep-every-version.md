# While one stream shard scanned or stalled, the others kept every version

- **Found by** a review by a model.
- **Symptom.** The horizon stays at the last common checkpoint (S4). The other shards kept applying updates that no client could get, until the disks reached their reserve.
- **Cause.** Storage swept a span only during a shard's own snapshot, and nothing bounded how far a shard ran ahead.
- **Fix for a scan.** A scanning shard skips every candidate until a later barrier, so the others' checkpoints cannot become common. The coordinator stores the highest of them beside the retained checkpoint, from feature level 7 on, and storage sweeps that span as it does a snapshot's.
- **Fix for a stall.** A stalled shard still publishes those candidates when it resumes, so their versions are needed. Once the retained checkpoint has stood still for 60 s, `SiblingStallGuard` pauses the changes of each shard that is ahead of a stalled one. The backlog then waits in the spools, as with one shard.
- **Rejected by reading.** Sweeping during a stall would refuse every common checkpoint of the catch-up. Pausing during a scan would add a catch-up to each re-snapshot, and could outlast the spools. Pausing on the retained checkpoint alone would stop all shards during an outage of the metadata.
- **Why a delay.** Without one, every election would pause the other shards, and all would have to catch up. 60 s is the default `storage.compaction_delay`, for whose versions the disks have room.
- **Tests.** `SiblingStallGuardTest`, `CheckpointRetainerTest.storesSkippedCheckpointsOnlyWhileTheShardThatIsBehindScans`, `StoreMaintenanceTest`, and `BucketStoreTest.deletesVersionsBetweenCheckpointsDuringEachSnapshot`. The sweep for another shard's scan has not run on processes.
- **Cost.** After a stall of over a minute, all shards catch up instead of one, up to 3 s after it ends. If it outlasts the spools and the source's retention, all re-snapshot.
