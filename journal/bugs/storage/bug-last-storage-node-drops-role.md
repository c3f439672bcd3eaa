# The only storage node could restart without that role

- **Found by** an independent model tester.
- **Symptom.** Every stream stalled with `STORAGE_LAGGING`, and no client could download, until the role was restored.
- **Cause.** `node remove` refused the last storage node, but the registration checked only the role `replicator`.
- **Fix.** If the cluster has a stream, the registration refuses to drop the role unless another storage node exists that has not failed and is not being removed.
  The node exits with `NODE_REMOVAL_REFUSED` and the remedy.
- **Test.** `MembershipTest.refusesStartWithoutStorageRoleOnlyForLastStorageNodeOfClusterWithStreams` failed without the fix.
- **Cost.** To move the role between two nodes, the new one must start first.
- **Limit.** The check does not require that the other node has already copied the partitions.
