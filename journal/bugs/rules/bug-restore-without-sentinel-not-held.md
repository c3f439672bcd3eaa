# A restore without the sentinel served revoked rules

- **Found by** a review by a model.
- **Symptom.** The nodes were restored from backups, and the sentinel was deleted or not restored with the source. Revoked rules served again, without a hold.
- **Cause.** A missing sentinel counted as one that shows no lost deployment.
- **Fix.** A node that repairs a sentinel without a rules generation, before any node has compared it, holds every rule set. An epoch of `take-over` or `move-source` is exempt, because a move to a database without a sentinel is routine.
- **Tests.** `GenerationGuardTest.holdsBackupWhoseSentinelIsMissing*`, `OutdatedMetadataIT`.
- **Cost.** If the sentinel is deleted while all replicators are stopped, each rule set needs `rules confirm-restore`. One new metadata key.
- **Rejected.** Holding at the first read. One node with a wrong address would stop the cluster.
- **Not fixed.** If the sentinel is restored with the nodes, every disk and the source equal those after a power loss at the time of the backup, so no node can tell the two apart (`holdsRestoreThatIncludesSentinel`, expected to fail).
  Holding after a long downtime would make every long outage manual. A generation that clients report fails if a revoked client connects first. `metadata restore` without a sentinel is not held either.
