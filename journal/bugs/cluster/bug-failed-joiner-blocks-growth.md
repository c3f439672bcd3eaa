# A node that never became a voter blocked all later membership changes

**Found by** an independent model tester. A new node registered although nobody could call it, and was stopped. The next new node never became ready.

**Cause.** With five nodes or fewer, a failed node stays in the metadata's placement. The leader added the voters in order and gave up at the first
failure, so the later additions and all removals never ran.

**Fix.** The leader probes a member before it adds it, and goes on with the other additions after a failure. It then removes no voter, because the
failed member may be its replacement. Once the node has failed, the leader leaves it out of its target until it returns, so required removals proceed.

**Test.** `MembershipChangeTest.addsLaterMemberAndRemovesNoneAfterFailedAddition` and `PlacementControllerTest.removesVoterAlthoughFailedNodeNeverBecameOne`.

**Cost.** One call for each addition.
