# A founder's old disk made the intact nodes discard their storage

**Found by** an independent model tester, on the first fix of that scenario. The founder led the stream alone from a disk older than the cluster's
growth. When it became reachable, both other nodes deleted their partitions, and the stream was rebuilt.

**Cause.** A storage node took one member's word that its position was beyond or outside the log. A sole voter is its own quorum, so its fork passed the
read of the head.

**Fix.** Such a founder never has a follower, so the verdict now needs a second member. The head is read only if there is one leader, from that leader, and only if it has a follower
and none that is ahead of it; or if no other member has answered for 5 s. A differing entry must be reported by two members, or the others
must have purged the position or be unreachable for 20 s.

**Test.** `FeedTest.continuesPartitionFeedWhenSecondLeaderIsBehind` and `continuesPartitionFeedWhenOnlyOneMemberHasDiverged`.

**Cost.** A storage node that reaches only one member notices a lost suffix that much later, and then still trusts that member (`keepsPartitionFeedThatIsAheadOfOldFounderWhileNoOtherMemberAnswers`, expected to fail). Gateways had [the same defect](../gateway/bug-gateway-follows-old-founder.md).
