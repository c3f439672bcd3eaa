# On DocumentDB, a bypassed stream completed an answer without a renamed collection's rows

- **Found by** an independent model tester.
- **Symptom.** A client had only the old stream's buckets. While a migration was at 100% and the old stream was paused, a collection was renamed into the rules, and the new
  stream answered the client's request. The operator resumed the old stream and rolled back. The client reconnected and completed the answer with 0 of its 10 rows.
- **Cause.** A stream lifts its fence after a barrier, without a catalog check. Only a cutover request forces that check, and a client that had never received
  the other stream's checkpoint needed none. The same held for a connected session that was routed back before its cutover, and for an answer of a gateway that had missed the rollback.
- **Fix.** `StreamRouter.mayHaveBypassed` makes a client wait for a cutover request when it reconnects or is routed back to a stream with a fence, lifted or not. After the migration,
  any request suffices that the gateway has seen committed at or above the rule set's lower bound. `CheckpointRequests` uses a read of the fences only if that read
  routes the user as the gateway does.
- **Still open.** A session's gateway can miss both the cutover and the rollback, while another gateway answers in between. That session sees no change and awaits no request.
  `UnroutedStreamTest.withholdsBypassedStreamAtGatewayThatMissesBothRoutingChanges` is expected to fail. This case has not been shown with real processes.
- **Considered, not built.** A catalog check between the barrier and the first checkpoint above the fence would close that case too. But a stream that lags or has slower
  checks is fenced again 500 ms after each lift, and publishes only because its barrier precedes the next fence. It could then confirm nothing for its own users,
  unless it could publish the barrier's checkpoint after it has logged later operations.
- **Tests.** `UnroutedStreamTest.withholdsBypassedStreamFromItsReconnectingClientUntilItCommitsRequest`, `withholdsBypassedStreamFromSessionThatNeverLeftItUntilItCommitsRequest`
  and `doesNotBypassRoutedStreamAtGatewayThatMissesRollback`.
- **Cost.** On any source, one sentinel round trip at a reconnect to a stream that was ever fenced: during a migration, and afterwards until the gateway process has seen one request.
  While that stream commits no request, such a client keeps its previous data. Streams without a fence and sessions whose routing does not change are not affected.
