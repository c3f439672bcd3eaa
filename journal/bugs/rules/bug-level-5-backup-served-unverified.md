# A backup of level 5 was served without the comparison

- **Found by** an independent model tester.
- **Symptom.** Nodes were restored from a backup of release 0.5.0 while the source was down and one node stayed absent. Clients got revoked rows and a lower checkpoint.
- **Cause.** Below level 6 a node served after any read of the sentinel, even a failed one, because peers of 0.5.0 cannot report a comparison. Restored metadata has that level too.
- **Fix.** The exemption is deleted, and a node asks its peers at every level.
- **Tests.** `GenerationGuardTest.servesNoBackupOfLevel5WhileTheSentinelCannotBeRead`.
- **Cost.** In an upgrade from 0.5.0, an upgraded node that cannot reach the source serves nobody until an upgraded replicator has.
- **Rejected.** Keeping the exemption while a peer lacks the RPC method. A peer that is starting gives the same answer.
