# Leaders leave a busy node together, and make the next node slow

- **Found by** an independent model tester, with 400,000 clients on twelve machines.
- **Symptom.** Leaders attempted 27 hand-overs in three minutes without a fault. After a restart, one stream changed its leader five times, and its backlog never fell.
- **Cause.** A node measured its slowness on the control loop, whose delay grows with the groups that it leads. Each group then left within two ticks and chose its
  successor by itself. A new leader reads every event since the last sentinel write again, and only a snapshot exempted a leader.
- **Fix.** The timer runs on the liveness loop. The watchdog no longer knows slowness: the coordinator's `LeaderMovePlanner` moves one group at a time.
  A leader that `BacklogTracker` finds to be catching up neither moves for slowness nor returns to its preferred node. [The options](../../cluster/slow-nodes.md#who-moves-the-leaders).
- **Tests.** `LeaderMovePlannerTest`, `BacklogTrackerTest` and `PlacementControllerTest.coordinatorMovesLeadersOffSlowNodeOnceTheyHaveNoBacklog`.
- **Cost.** A slow node sheds about two leaders a second at best, and none without a metadata quorum or below feature level 7.
