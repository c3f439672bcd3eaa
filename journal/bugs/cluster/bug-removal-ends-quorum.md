# Removing a running node while another was down ended the quorum

**Found by** an independent model tester. With one node of three stopped, `node remove` of a running one left every group without a leader,
and the metadata accepted no command that could undo it.

**Cause.** A Raft configuration takes effect when it is appended. The leader appended one whose majority included the stopped node.

**Fix.** Before each removal the leader sends a heartbeat to the remaining voters (`HeartbeatRound`), and proceeds only if a majority answers and
accepts entries. Earlier answers do not count: a member that has just stopped still looks responsive. Additions need no check, because a member
that has caught up and the present majority form the next majority.

**Test.** `MembershipChangeTest.keepsRunningVoterUntilRemainingMajorityResponds`. `RestartTest.electsLeaderAfterCrashDuringRemovalOfOnlyReachableFollower`
now silences the followers after the check, or it would no longer reach the joint configuration.

**Cost.** One round trip for each removal, and the removal waits for the stopped node. A voter that fails between its answer and the commit still
stops a group of two, as it would a moment later.
