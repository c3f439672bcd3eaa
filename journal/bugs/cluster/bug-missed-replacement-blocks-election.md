# Members that missed a replacement elect no leader with the new member (open)

- **Found by** an independent model tester.
- **Symptom.** n1 is stopped while n3 replaces n2. Then n0 fails and n1 starts. n1 and n3 are a majority with intact disks, but report `NO_QUORUM` and confirm
  no edit until n0 returns. If n0 and n1 are restored from backups of before the replacement, and n3 from a later one, no leader is elected although every member runs.
- **Cause.** Only n3 has the best log, so no other member can win. Ratis (`VoteContext.checkConf`) and `InboundHandler.decidePreVote` refuse a candidate that the
  voter's own configuration lacks, and only a leader can send the later configuration. Stopping n3 does not help the restored members, because `RecoveryProbe`
  keeps the highest commit index that it has seen until their restart.
- **Not fixed.** Ratis's check has no setting, so relaxing the pre-vote alone elects nobody. The vote would have to be granted and stored outside Ratis,
  where a mistake allows two leaders in one term. A trial stored the vote with the server stopped, for a later log and a term above the stored one. It elected a
  leader in both cases and passed the tests of `lib/raft`, but was not merged without an independent review and the full fault tests.
- **Workaround.** Start another member that has the replacement in its log. If there is none, keep the new member's disk, and start all other members with
  their IDs and addresses and with empty disks: an empty member takes the voters of the best log. That recovered both cases on real processes, once each.
  Metadata that the new member lacks is lost.
- **Test.** `MissedReplacementTest` has an expected failure for each case, and tests the workaround.
