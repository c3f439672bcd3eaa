# Leaders leave a busy node together, and make the next node slow

- **Found by** an independent model tester, with 400,000 clients on twelve machines.
- **Symptom.** Leaders attempted 27 hand-overs in three minutes without a fault. After a restart, one stream changed its leader five times, and its backlog never fell.
- **Cause.** A node measured its slowness on the control loop, whose delay grows with the groups that it leads. Each group then left within two ticks and chose its
  successor by itself. A new leader reads every event since the last sentinel write again, and only a snapshot exempted a leader.
- **Fix.** The timer runs on the liveness loop. The watchdog no longer knows slowness: the coordinator's `LeaderMovePlanner` moves one group at a time.
  A leader that `BacklogTracker` finds to be catching up neither moves for slowness nor returns to its preferred node. [The options](../../cluster/slow-nodes.md#who-moves-the-leaders).
- **Tests.** `LeaderMovePlannerTest`, `BacklogTrackerTest` and `PlacementControllerTest.coordinatorMovesLeadersOffSlowNodeOnceTheyHaveNoBacklog`.
  One test of `LeaderMovePlannerTest` each failed without the wait for the previous move, the exemption for a backlog, and the choice of the least loaded successor.
  `GroupReconcilerTest` failed when a leader returned to its preferred node during a backlog, or while that node was slow.
  The test of `PlacementControllerTest` also passes if `RatisLog` reports no backlog: it shows only that the leaders move.
- **Cost.** A slow node sheds about two leaders a second at best, and none without a metadata quorum or below feature level 7.

## A constant lag looked like a falling one

A second model tester delayed the source by 1.5 s, and a leader with a slow disk then handed over after 13 to over 60 s instead of 3. Any earlier sample above the present one had counted as catching up.
The lag's minimum must now fall by a second. `BacklogTrackerTest.ignoresConstantLagThatFluctuates` failed without that.

The same tester showed that a slow node keeps its leaders for as long as one node runs release 0.6. That remains, and ends with the upgrade.
