# One user's WebSockets held a node's whole send budget

- **Found by** an independent model tester.
- **Symptom.** One user opened 150 streams on rows of 800 KB, granted no credit, and sent a ping each second. No stream was closed, and no other client of the node got a change.
- **Cause.** The stall check took any data that the socket sent as progress, including a pong. Behind that, nothing limited one user's part of the budget, so a very slow reader had the same effect.
- **Fix.** Each user has a quarter of the budget and of each of its reserves (`SendShares`). While that share makes one of the user's sessions wait, the user's stalled streams are closed, so
  a dead connection cannot lock out its own device. Replies count as no progress once the socket has delivered every line that has credit.
- **Rejected.** Closing every stream that lacks credit for 2 s. An SDK on a slow link lacks credit most of the time, while the kernel is still sending its lines.
- **Tests.** `WebSocketCompressionTest.closesClientThatSendsKeepalivesButNoCreditWhileTheBudgetIsExhausted` was expected to fail before. `LargeRowTest` has
  `leavesTheShareOfLargeRowsToOtherUsersWhileOneUserReadsNothing` and `servesDeviceWhoseUsersShareIsHeldByStalledConnection`.
- **Cost.** Devices that share one user ID share a quarter of the budget. Four users together can still fill it with connections that keep reading slowly.
