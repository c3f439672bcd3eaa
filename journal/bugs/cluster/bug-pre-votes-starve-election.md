# Pre-votes of a member with a shorter timeout prevented every election

**Found by** an independent model tester. Two nodes with `cluster.failure_timeout: 3s` gained a third with the default, and the follower restarted
while the third became a voter. No group elected a leader again, although all three ran.

**Cause.** Only the former leader could win, because the restarted follower did not know the new member. The former leader granted each pre-vote of
that member, and Ratis restarts a follower's election timeout at each grant.

**Fix.** A follower that has heard no leader for 2 s, scaled by its failure timeout, decides a candidate's repeated pre-votes of one term itself, by Ratis's rule and without restarting
the timeout. Otherwise the restart stays, because it keeps two candidates from splitting the vote. A pre-vote changes no state, so safety does not depend on it.

**Test.** `ElectionTest.electsLeaderDespiteFrequentPreVotesOfCandidateThatNeverWins`.

**Cost.** None in ordinary elections, which end before that time.
