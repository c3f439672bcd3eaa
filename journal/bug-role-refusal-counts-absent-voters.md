# The refusal to drop the replicator role counted members that cannot vote

- **Found by** an independent model tester, by reading. It was not run on real processes.
- **Symptom.** Two of a stream's three members could both restart without the role before the placement changed, and one could while another had failed. The stream then had no majority.
- **Cause.** `Membership` counted the placement's members.
- **Fix.** The other members that have the role and have not failed must be a majority.
- **Tests.** `MembershipTest.refusesSecondStartWithoutReplicatorRoleBeforePlacementChanges` and `refusesStartWithoutReplicatorRoleWhileAnotherMemberHasFailed` failed without the fix.
- **Cost.** None. A member that has been down for less than `cluster.replacement_timeout` still counts, because a starting node's first heartbeats can time out falsely.
  Its return, or a start with the role, ends that stall.
