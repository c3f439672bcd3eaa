# Gateways followed the fork of a founder with an old disk

- **Found by** an independent model tester, [for storage nodes](../storage/bug-old-founder-discards-storage.md). For gateways, a test with mock members showed it.
- **Symptom.** A founder that led alone from a disk of before the cluster's growth became reachable. The intact nodes' gateways could read heads from it and move their feeds
  to it, until the majority had replaced its log.
- **Cause.** `MemberLocator` took any member that reported to lead, and a sole voter is its own quorum.
- **Fix.** A member's state includes its evidence for `SoleVoterGuard`, as a `VoterHistory`. If the first leader to answer has resumed alone, the search waits for the other members,
  and skips that leader if one of them has committed a later configuration of several voters. Storage nodes skip it too.
- **Rejected.** Comparing head indexes would miss a fork that has run for longer than the intact log.
- **Second fix.** A node that reached no member but the founder had nothing to compare, and followed it. Its gateway now refuses a sole voter on another node
  while the stream's placement has further members that have not failed, and none of them answers. A failed probe also clears the cached leader, which can return with another disk.
  `FeedTest.readsNoHeadFromSoleVoterWhileNoOtherMemberAnswers` and `ignoresCachedLeaderThatResumedAloneWhileNoOtherMemberAnswers` failed without it. It was not shown on real processes.
- **Limit.** The founder's own gateway follows it. So does one whose metadata predates the growth or records all other members as failed, or which reaches only members with empty logs.
  Those states equal a growth that never finished. Since 0.6.0 [the sentinel shows the growth](../../source/metadata-generations.md): the founder's gateway admits nobody, and its streams
  neither publish nor offer their old checkpoint to another gateway (`RecoveryFenceTest.servesNoOldCheckpointOfNodeWhoseMembershipIsOutdated`).
- **Tests.** `FeedTest.keepsBucketFeedAtMemberThatIsAheadOfLeaderWithoutFollower` and `readsNoHeadFromForkThatIsAheadOfIntactMember`; `VoterHistoryTest`.
- **Cost.** Up to 34 more bytes in a reply, which earlier releases omit and ignore. The search for a sole voter takes up to 1 s while a joining member is silent.
  While a stream grows from one member and all joining members are down, another node that has to search for the leader finds none, until one of them returns, fails or is removed.
- **Third fix.** An independent model tester showed that cost on real processes, with one data node that had restarted, a separate gateway and a joining node with a blocked port.
  After a pause of the data node for 3 s, a client waited 297 s, until the joining node counted as failed; it waited 1 s before the second fix. `node remove` ends the wait.
  `MemberLocator.requiresComparison` counted every placed member, also one that never answered. From feature level 7 the planner sets `StreamPlacement.awaitsSecondVoter` when a group starts to
  grow from one member. The leader clears it once a joining member answers, and adds nobody before that has committed. While it is set, a gateway compares nothing.
  The tests are `FeedTest.readsHeadFromSoleVoterWhoseJoiningMemberNeverAnswered` and `PlacementControllerTest.recordsThatSoleVoterHasAddedNobodyUntilJoiningMemberAnswers`; it was not rerun on real processes.
  It costs one metadata update for each group, and extends the limit above from metadata that predates the growth to metadata that predates the first addition.
- **Rejected.** The leader could drop an unreachable joining member at once, or set the field again after a failed addition. But a founder with an old disk sees the same voters, and would do so too.
- **Still open.** A joining member that answers, and then fails before it has caught up, still causes the wait.
