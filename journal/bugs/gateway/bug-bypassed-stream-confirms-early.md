# On DocumentDB, a bypassed stream completed an answer without a renamed collection's rows

- **Found by** an independent model tester.
- **Symptom.** A client had only the old stream's buckets. While a migration was at 100% and the old stream was paused, a collection was renamed into the rules, and the new
  stream answered the client's request. The operator resumed the old stream and rolled back. The client reconnected and completed the answer with 0 of its 10 rows.
- **Cause.** A stream lifts its fence after a barrier, without a catalog check. Only a cutover request forces that check, and a client that had never received
  the other stream's checkpoint needed none. The same held for a connected session that was routed back before its cutover, and for an answer of a gateway that had missed the rollback.
- **First fix (0.5.0).** `StreamRouter.mayHaveBypassed` makes a client wait for a cutover request when it reconnects or is routed back to a stream with a fence, lifted or not. After the migration,
  any request suffices that the gateway has seen committed at or above the rule set's lower bound. `CheckpointRequests` uses a read of the fences only if that read
  routes the user as the gateway does.
- **What it left open.** A session's gateway can miss both the cutover and the rollback, while another gateway answers in between. That session sees no change and awaits no request.
  This case was shown only with model streams.
- **Tried and reverted (56c235d0).** After each lift of a fence, every session whose user it may have bypassed awaited a new cutover request. A gateway also read the metadata
  before it served a head above the ceiling or an unlifted fence of its own copy. Both tests passed, but repeated lifts [starved a slower stream's users](bug-fence-lifts-starve-sessions.md).
- **Tried.** Announcing such a head without a write checkpoint failed `RandomizedSyncTest`, whose client expects one in every checkpoint after the first that had one.
- **Considered, not built.**
  - Keeping the outstanding request across a lift ends the starvation, but that request can precede an answer above the later fence, so the case stays open.
  - Releasing a session only up to the next fence does not help: a session is served the head, which can be above that fence already.
  - A catalog check before the first checkpoint above a fence could starve a stream that is fenced again 500 ms after each lift.
  - A counter of routing changes in `RuleSetRecord` would limit the wait to gateways that really missed one. It changes a stored format, and earlier releases would not increase it.
- **Tests of the first fix.** `UnroutedStreamTest.withholdsBypassedStreamFromItsReconnectingClientUntilItCommitsRequest`, `withholdsBypassedStreamFromSessionThatNeverLeftItUntilItCommitsRequest`
  and `doesNotBypassRoutedStreamAtGatewayThatMissesRollback`.
- **Cost of the first fix.** On any source, one sentinel round trip at a reconnect to a stream that was ever fenced: during a migration, and afterwards until the gateway process has seen one request.
  While that stream commits no request, such a client keeps its previous data. Streams without a fence are not affected.

## The fix in the stream (0.6.0)

A gateway cannot tell a checked checkpoint from an unchecked one, so the stream no longer publishes an unchecked one above a fence (`CheckpointGate`). Each request that bypassed the
stream precedes the lift. The first sentinel event after the lift's barrier therefore counts as a request, and its catalog check covers all of them. That also holds at the end of a snapshot.

| Which event the stream publishes after the check | Result with a new fence during each check |
|---|---|
| The latest, as for every other checkpoint | It is above the next fence, and needs the next check. The stream starved in each of 10 seeds |
| **The last one below the next fence** | Each request was answered. The operations after that event stay unpublished, which feeds and storage already allow |

The stream lifts the next fence only after that publication. A new leader skips the check if the log already has a checkpoint above the fence.

- **Tests.** `FencedStreamTest`: 65 of its 110 cases fail without the fix. It replaces the two gateway tests that were expected to fail, whose model stream published without a check.
- **Cost.** On DocumentDB, one check before the first checkpoint above a fence, also after a restart with a missing member. If the check lists a new collection, that checkpoint
  waits for its scan, and status shows `COLLECTION_SCAN_PENDING`. From feature level 6, a client no longer waits for a cutover request at a stream that was once fenced.
- **What remains of the first fix.** A leader of 0.5.0 does not check, so gateways keep `mayHaveBypassed` and `Session.wasMisrouted` at feature level 5. Delete both once level 6 is the minimum.
