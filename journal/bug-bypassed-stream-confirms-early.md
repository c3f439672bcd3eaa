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
  `UnroutedStreamTest.withholdsBypassedStreamAtGatewayThatMissesBothRoutingChanges` and `withholdsBypassedStreamAtGatewayThatSkipsVersionsOfMetadata` are expected to fail.
  This case has not been shown with real processes.
- **Tried and reverted (56c235d0).** After each lift of a fence, every session whose user it may have bypassed awaited a new cutover request. A gateway also read the metadata
  before it served a head above the ceiling or an unlifted fence of its own copy. Both tests passed, but repeated lifts [starved a slower stream's users](bug-fence-lifts-starve-sessions.md).
- **Tried.** Announcing such a head without a write checkpoint failed `RandomizedSyncTest`, whose client expects one in every checkpoint after the first that had one.
- **Considered, not built.**
  - Keeping the outstanding request across a lift ends the starvation, but that request can precede an answer above the later fence, so the case stays open.
  - Releasing a session only up to the next fence does not help: a session is served the head, which can be above that fence already.
  - A catalog check before the first checkpoint above a fence could starve a stream that is fenced again 500 ms after each lift.
  - A counter of routing changes in `RuleSetRecord` would limit the wait to gateways that really missed one. It changes a stored format, and earlier releases would not increase it.
- **Tests.** `UnroutedStreamTest.withholdsBypassedStreamFromItsReconnectingClientUntilItCommitsRequest`, `withholdsBypassedStreamFromSessionThatNeverLeftItUntilItCommitsRequest`
  and `doesNotBypassRoutedStreamAtGatewayThatMissesRollback`.
- **Cost.** On any source, one sentinel round trip at a reconnect to a stream that was ever fenced: during a migration, and afterwards until the gateway process has seen one request.
  While that stream commits no request, such a client keeps its previous data. Streams without a fence are not affected.
