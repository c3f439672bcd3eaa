# Reconnecting clients delay heartbeats, and groups lose their quorum

- **Found by** an independent model tester, with 400,000 clients on twelve machines.
- **Symptom.** 13 s after the loss of a zone, Raft groups of the surviving nodes lost their quorum, the metadata's too. After a full restart, leaders kept stepping down.
- **Cause.** Heartbeats and votes shared a connection with the summary and head reads of every connect, and shared the RPC threads with feeds, bulk transfers,
  TLS and compression. Each head read also appended a no-op entry before it found that the stream was recovering, and each gateway repeated it every 25 ms.
- **Fix.** `TrafficClass.LIVENESS` has its own connection and its own event loop. The greeting names the class, and the receiver moves the accepted channel to
  that loop. Earlier releases ignore the appended field, so it needs no feature level. The reads of connects have the class `CLIENT_READ`.
  `LogFeedSource` checks for a recovery before the confirmation too.
- **A stalled node.** Heartbeats no longer show that the data loops run, so `LoopStallDetector` does. A node with a stalled loop declines leadership and fails its
  peers' heartbeats, and its leaders step down if a follower can lead. If load stalls every node, no follower can, so the leaders stay.
- **Rejected.** A check of the commit index cannot tell the leader's stall from its followers', so an overload of all nodes would change leaders again. Accepting
  connections on the liveness loop would put every TLS handshake there.
- **Tests.** `RpcTest.servesLivenessCallsWhileDataLoopsOfBothNodesAreBlocked`, `HandOverTest.heartbeatsReachFollowersWhileDataLoopsOfAllNodesAreStalled`,
  `HandOverTest.leaderWithStalledDataLoopsLosesLeadership` and `StreamStateMachineTest.refusedHeadReadAppendsNothing`.
  `leaderWithStalledDataLoopsLosesLeadership` failed when the watchdog ignored the stall.
- **Cost.** One thread, and up to two more connections to each peer. A leader whose data loops hang while its process runs is replaced after about 3 s instead of 0.5 s.
  Packet loss and a starved process still delay heartbeats, and new connections are still accepted on a data loop.
