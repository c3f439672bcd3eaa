# After a restart of all nodes, overloaded members keep replacing their leaders

- **Found by** an independent model tester, with twelve nodes on three cores and 12,500 retrying clients.
- **Symptom.** Leaders stepped down up to 55 times, and in two of three runs too few clients were served within 150 s.
- **Cause.** Elections, step-downs and hand-overs assumed that another member would do better, although all had the same delays. Each new leader waited for a barrier of its own behind the backlog.
  The coordinator also moved leaders whose lag was still rising. It found each node slow that led, so one node ended up with nearly all leaders.
- **Fix.** A member tolerates a silence or fault of three times its own node's longest recent delay. A leader without a quorum stays while the other voters cannot form a majority. Ratis's own step-downs
  no longer precede these rules, and a new leader counts silence from the start of its term.
  [The options, results and cost](../../cluster/leaders-under-overload.md).
- **Tests.** `OverloadedGroupTest`, `LocalDelayTrackerTest`, `LeaderWatchdogTest.handsOverOnlyAfterFaultThatOutlastsTheToleratedTicks`, and
  `RestartTest.bareMajorityResumesUnverifiedWhenSecondMemberRestartsIntact`. Ratis's step-down after a pause needs a stopped process, so only the measurement shows its removal.
- **Still open.** The recovery is bound by the CPU. One of six runs missed its limit of 150 s, with one step-down.
- **Cost.** After a delay of all followers, a hung leader is replaced later, by up to 5 s. A slow node keeps a stream until it has verified a restart.
- **Wrong guess.** Pauses of the collector were expected to cause the silences, and were all under 250 ms.
