# A faulty leader cannot hand over while its followers wait as recently slow nodes

- **Found by** an independent model tester.
- **Symptom.** Two nodes of three had been slow and had recovered. The third's `fsync` then blocked, and no edit was confirmed for up to 8 minutes.
- **Cause.** A slow node answered every append with `canLead = false`. That was meant as a preference, but it vetoed every hand-over, also for a fault, a drain or a stop.
- **Fix.** `canLead` no longer depends on slowness. A leader reads the slow nodes from the metadata, and ranks them last.
- **Rejected.** A faulty leader without a successor could step down. But the followers that still decline cannot lead, so an election would only add an interruption.
- **Tests.** `HandOverTest.leaderThatNobodyCanCallHandsOverToSlowFollower` and `HandOverTest.handsOverToTheOnlyFollowerThatIsNotSlow`. The first failed with the veto restored, and the second without the ranking.
- **Cost.** None. A follower of release 0.6 still declines while it is slow.
