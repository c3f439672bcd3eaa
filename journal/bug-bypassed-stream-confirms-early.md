# On DocumentDB, a bypassed stream completed an answer without a renamed collection's rows

- **Found by** an independent model tester.
- **Symptom.** A client had only the old stream's buckets. While a migration was at 100% and the old stream was paused, a collection was renamed into the rules, and the new
  stream answered the client's request. The operator resumed the old stream and rolled back. The client reconnected and completed the answer with 0 of its 10 rows.
- **Cause.** A stream lifts its fence after a barrier, without a catalog check. Only a cutover request forces that check, and a client that had never received
  the other stream's checkpoint needed none. The same held for a connected session that was routed back before its cutover, and for an answer of a gateway that had missed the rollback.
- **Fix.** `StreamRouter.mayHaveBypassed` makes a client wait for a cutover request when it reconnects or is routed back to a stream with a fence, lifted or not. After the migration,
  any request suffices that the gateway has seen committed at or above the rule set's lower bound. `CheckpointRequests` uses a read of the fences only if that read
  routes the user as the gateway does.
- **Later.** A gateway that [misses both routing changes](bug-gateway-misses-cutover-and-rollback.md) needed a further fix.
- **Tests.** `UnroutedStreamTest.withholdsBypassedStreamFromItsReconnectingClientUntilItCommitsRequest`, `withholdsBypassedStreamFromSessionThatNeverLeftItUntilItCommitsRequest`
  and `doesNotBypassRoutedStreamAtGatewayThatMissesRollback`.
- **Cost.** On any source, one sentinel round trip at a reconnect to a stream that was ever fenced: during a migration, and afterwards until the gateway process has seen one request.
  While that stream commits no request, such a client keeps its previous data. Streams without a fence are not affected.
