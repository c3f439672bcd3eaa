# Open: on DocumentDB, a client that reconnects onto a migration's other stream can lose confirmed rows for a while

- **Found by** an independent model tester.
- **Symptom.** While a migration was at 100% and the old stream was paused, a collection was renamed into the rules. The new stream confirmed a client with its 10 rows.
  The client went offline, and the operator resumed the old stream and rolled back. After reconnecting, the client completed higher checkpoints without
  the 10 rows for 30 s, until the old stream had scanned the collection. A client that stays connected is not affected.
- **Cause.** A connected session moves only after the other stream has committed a cutover request, which waits for a catalog check. `StreamRouter.admitSession`
  requires only a checkpoint ID, and a stream publishes checkpoints that answer no request without that check.
- **Fix.** None. Two were considered, and neither was built:
  - Every connect during a migration waits for a cutover request, because a request does not prove which stream served the client before. No client could then download while the
    source is down or its stream is stalled, for as long as the rule set has two streams.
  - The stream publishes nothing while a new collection is unscanned. That leaves the checkpoints before the poll that finds the collection.
- **Test.** `UnroutedStreamTest.withholdsOtherStreamFromReconnectingClientUntilItCommitsRequest` is expected to fail. The same steps pass for a connected client.
