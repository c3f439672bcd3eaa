# A stream's loss was decided from its placement instead of its voters

**Found by** an independent model tester, in both directions. A stream with two voters lost one for good and was never rebuilt, and `node remove` never
ended. A stream with a working majority was rebuilt after a failed voter and its unreachable replacement were removed.

**Cause.** The coordinator compared the removed nodes with the placement, which also lists members that are joining and have never voted.

**Fix.** While a placement lists a failed and removed node, the coordinator probes all its other members (`MajorityLossDetector`). The log is lost
only if all answer, none commits an entry, and they are no majority of the configuration in the best log. Recording the voters in the placement
was rejected: that record lags the log, and a loss is final. Every release answers the probe, so no format changes.

**Test.** `PlacementControllerTest.marksLogLostWhenOneOfTwoVotersIsRemovedDespiteJoiningMembers` and `keepsLogWhenOneVoterAndOneJoiningMemberAreRemoved`.
`marksLogLostOnlyWhenFailedMajorityIsRemoved` moved there from the planner's test, and now runs real logs.

**Cost.** The rebuild waits until every other member of the stream runs or has been removed too. A probe reports both halves of a joint configuration
as one, so a loss in the milliseconds in which a running voter is removed can go undetected; empty nodes with the lost IDs then resume the group.
