# Slow nodes keep handing every group to a node that cannot call its peers

- **Found by** an independent model tester.
- **Symptom.** Two nodes of three waited as recently slow nodes, and the third could answer calls but make none. No group kept a leader: over 600 hand-overs in 75 s.
- **Cause.** The third node counted as a faster successor, but could not request votes. Each attempt suspended the stream, and the next followed after two ticks.
- **Fix.** A follower declines leadership unless its own calls reach a majority of the voters. The coordinator repeats a failed move only after 10 s.
- **Rejected.** Requiring that the successor reaches the leader would leave a leader that nobody can call without any successor.
- **Tests.** `HandOverTest.followerThatCannotCallItsPeersCannotTakeOver` and `LeaderMovePlannerTest.repeatsFailedMoveOnlyAfterDelay`. The first failed without the follower's check that it reaches a majority.
- **Cost.** None.
