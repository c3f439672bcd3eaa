# Wiped founders founded a second cluster beside a running voter

**Found by** `ClusterNodeTest.wipedMajorityWithLaterVotersCopiesSoleSurvivor`, which failed now and then on a busy machine.

**Cause.** A wiped founder waits 600 ms for a message from a voter that it does not know. A follower's only messages were pre-votes. `ElectionTimer` sends
none to the former leader, and Ratis's timer, which takes over after a second, can pause for longer than that wait.

**Fix.** A voter that has heard no leader for 350 ms probes the other voters every 150 ms. A founder that receives nothing still founds a cluster, which
`FoundingGuard` undoes.

**Test.** `ElectionTest.followerWithoutLeaderProbesFormerLeader` failed without the fix.

**Cost.** About seven small calls a second from each voter to each other voter while their group has no leader.
