# On DocumentDB, a client that reconnected onto a migration's other stream lost confirmed rows for a while

- **Found by** an independent model tester.
- **Symptom.** While a migration was at 100% and the old stream was paused, a collection was renamed into the rules. The new stream confirmed a client with its 10 rows.
  The client went offline, and the operator resumed the old stream and rolled back. After reconnecting, the client completed higher checkpoints without
  the 10 rows for 30 s, until the old stream had scanned the collection. A client that stayed connected was not affected.
- **Cause.** A connected session moves only after the other stream has committed a cutover request, which waits for a catalog check. `StreamRouter.admitSession`
  required only a checkpoint ID, and a stream publishes checkpoints that answer no request without that check.
- **Fix.** A client that reports buckets of another stream waits for a cutover request too. An SDK deletes the buckets that a checkpoint does not list, so a client
  with only the routed stream's buckets has already passed that wait. If the other stream was deleted, any request suffices that the routed stream has committed at or
  above the rule set's lower bound, if this gateway has seen it. A client without buckets gets no write checkpoint before its cutover request, as before.
- **Rejected.** Making every connect during a migration wait would stop all downloads while the source is down. Publishing nothing while a new collection is unscanned
  would leave the checkpoints before the poll that finds the collection.
- **Tests.** `UnroutedStreamTest.withholdsOtherStreamFromReconnectingClientUntilItCommitsRequest` and `withholdsRemainingStreamFromClientOfDeletedStreamUntilItCommitsRequest`.
- **Cost.** One sentinel round trip for a client that changes streams at a reconnect. While the routed stream commits no request, that client keeps its previous data.
