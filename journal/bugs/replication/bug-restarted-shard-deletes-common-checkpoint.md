# A restarted shard deleted the last common checkpoint

- **Found by** an independent model tester.
- **Symptom.** All nodes restarted during a reload. The shards without rows of that collection ended their scans and published, and new clients got no checkpoint until the reload had ended. A stalled shard had the same effect.
- **Cause.** An unverified shard's first checkpoint deletes its earlier records (S5). It was postponed only while the shard itself was streaming and another was scanning, because two scanning shards would have waited for each other.
- **Fix.** Each leader reports whether it *can* publish, which no postponement changes. An unverified shard postpones its checkpoint while a shard whose last checkpoint it has reached cannot. No checkpoint can become common meanwhile.
  Its disks may verify it if that shard is scanning, or is stalled although this one could already publish. The order replaces a timeout: shards that stall together at a start cannot excuse each other.
- **Tests.** `ShardScenarioTest.keepsLastCommonCheckpointIf*`, and `publishesAfterRestartDuringScansIfNoDisksAgree` for a deadlock.
- **Cost.** After a restart of all nodes, the first common checkpoint can come up to two supervision periods, 0.5 s, later. A probe of an unverified shard has a second call.
- **Limits.** A shard that had not reached the blocked shard's last checkpoint cannot be told from one with an old disk, and still deletes its records.
