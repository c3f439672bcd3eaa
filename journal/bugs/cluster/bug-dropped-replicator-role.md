# Restarting one of two replicators without that role stopped the stream

**Found by** an independent model tester. Two nodes of three lost the role in a rolling restart, each after `status` had reported no problem.

**Cause.** A node without the role opens no stream's log, but a group of two needs both votes, also to remove a member.

**Fix.** The registration refuses to drop the role while the node is a member of a stream with fewer than three members, or of one that is replacing a
member. The node exits with the remedy, and its record keeps the role.

**Test.** `MembershipTest.refusesStartWithoutReplicatorRoleOnlyIfStreamNeedsVote`.

**Cost.** Such a change of roles needs `node remove` first. The check reads the placement, so it accepts a third member that is still joining; restoring
the role ends that stall.
