# Members that missed a replacement elect no leader with the new member

- **Found by** an independent model tester.
- **Symptom.** n1 is stopped while n3 replaces n2. Then n0 fails and n1 starts. n1 and n3 are a majority with intact disks, but report `NO_QUORUM` and confirm
  no edit until n0 returns. If n0 and n1 are restored from backups of before the replacement, and n3 from a later one, no leader is elected although every member runs.
- **Cause.** Only n3 has the best log, so no other member can win. Ratis (`VoteContext.checkConf`) and `InboundHandler.decidePreVote` refuse a candidate that the
  voter's own configuration lacks, and only a leader can send the later configuration. Stopping n3 does not help the restored members, because `RecoveryProbe`
  keeps the highest commit index that it has seen until their restart.
- **First attempt.** Ratis's check has no setting, so relaxing the pre-vote alone elects nobody. A trial stored the vote outside Ratis, with the server stopped.
  It passed its tests but was not merged, because a mistake there allows two leaders in one term.
- **Fix.** If the candidate is outside the configuration and has a later log, `InboundHandler` passes its request to Ratis in the voter's own name. Ratis compares the logs
  and stores the term with a vote for the voter itself, as the restart rule does, so no other candidate gets one. Raft does not require that a voter knows the candidate.
- **Why no term has two leaders.** The request is renamed only for a term that the voter has not reached, so at most once for each term, also across a restart.
  The voter's own timer can start that term at the same moment, so `RatisMember.checkElection` does not count the member's own vote in it.
- **Exception.** A sole voter grants no such vote. It can have resumed from an old disk without the other members' bounds.
- **Tests.** `MissedReplacementTest` has both cases, the single vote of each term, and the sole voter. `grantsOneVoteInEachTermToCandidatesOutsideConfiguration` failed without the renaming,
  and when a request was renamed for any term. `soleVoterGrantsNoVote` failed without the exception, and `refusesElectionThatNeedsSurrenderedVote` when a member counted its surrendered vote.
  That test surrenders the vote directly; none forces the race with the voter's own timer.
- **Cost.** None.
