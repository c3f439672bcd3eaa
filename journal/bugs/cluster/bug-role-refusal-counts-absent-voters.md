# The refusal to drop the replicator role counted members that cannot vote

- **Found by** an independent model tester.
- **Symptom.** One of a stream's three members could restart without the role while another was down, had an empty disk or had dropped the role too. The stream then had no leader.
- **Cause.** `Membership` counted the placement's members.
- **Fix.** The other members that have the role, have not failed, answer a heartbeat within 10 s and report an intact log must be a majority.
- **Tests.** `ClusterNodeTest.refusesStartWithoutReplicatorRoleWhileAnotherMemberIsStopped` and `refusesStartWithoutReplicatorRoleWhileAnotherMemberLacksItsLog`,
  `MembershipTest.refusesSecondStartWithoutReplicatorRoleBeforePlacementChanges` and
  `refusesStartWithoutReplicatorRoleWhileAnotherMemberHasFailed` failed without the fix.
- **Cost.** In a restart of all nodes, one that drops the role is refused if it starts before the other members have opened their logs. Its next start succeeds.
