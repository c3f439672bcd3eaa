# Gateways followed the fork of a founder with an old disk

- **Found by** an independent model tester, [for storage nodes](bug-old-founder-discards-storage.md). For gateways, a test with mock members showed it.
- **Symptom.** A founder that led alone from a disk of before the cluster's growth became reachable. The intact nodes' gateways could read heads from it and move their feeds
  to it, until the majority had replaced its log.
- **Cause.** `MemberLocator` took any member that reported to lead, and a sole voter is its own quorum.
- **Fix.** A member's state includes its evidence for `SoleVoterGuard`, as a `VoterHistory`. If the first leader to answer has resumed alone, the search waits for the other members,
  and skips that leader if one of them has committed a later configuration of several voters. Storage nodes skip it too.
- **Rejected.** Comparing head indexes would miss a fork that has run for longer than the intact log.
- **Limit.** A node that reaches no member but the founder has nothing to compare, and still follows it.
- **Tests.** `FeedTest.keepsBucketFeedAtMemberThatIsAheadOfLeaderWithoutFollower` and `readsNoHeadFromForkThatIsAheadOfIntactMember`; `VoterHistoryTest`.
- **Cost.** Up to 34 more bytes in a reply, which earlier releases omit and ignore. The search for a sole voter takes up to 1 s while a joining member is silent.
