# A restore without the sentinel serves revoked rules (open)

- **Found by** a review by a model.
- **Symptom.** The nodes are restored from backups, and the sentinel is deleted or not restored with the source. Revoked rules serve again, without a hold, also after `move-source` or `metadata restore`.
- **Cause.** A missing sentinel counts as one that shows no lost deployment.
- **Failed attempt.** A node that repaired a missing sentinel before it had verified the metadata held every rule set. That was reverted, because it stopped clusters that nobody had restored:
  - A deleted sentinel and the restart of one node sufficed. `RestoredMetadataTest.holdsNoRuleSetWhileWritersLagRestartAndRepair` failed for every seed. The wrong assumption was that an unverified node implies an unverified cluster.
  - An independent model tester found that `move-source` to a copy without the sentinel was held. Its exemption had never been implemented, and would have exempted a restore into another database too.
- **Not tried.** Asking every peer for its verification before the repair. Restarts in quick succession can still leave no verified node, and a move after a stop of all nodes still equals a restore.
- **Rejected.** Holding at the first read. One node with a wrong address would stop the cluster.
- **Tests.** `GenerationGuardTest.holdsBackupWhoseSentinelIsMissing` and `holdsRestoreThatIncludesSentinel`, both expected to fail.
- **A sentinel that is restored with the nodes.** Every disk and the source equal those after a power loss at the time of the backup, so no node can tell the two apart.
  Holding after a long downtime would make every long outage manual. A generation that clients report fails if a revoked client connects first.
