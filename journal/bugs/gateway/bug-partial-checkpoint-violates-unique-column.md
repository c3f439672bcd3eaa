# A client with a unique column failed at the same partial checkpoint for ever

- **Found by** a review by a model, and confirmed with the Node SDK and a raw table: 60 failed connects in 15 s on each transport.
- **Symptom.** A row was deleted and another took its unique value. The client stopped syncing.
- **Cause.** At a partial checkpoint an SDK applies inserts but no removals, so the constraint fails. The SDK reconnects, and got the same partial checkpoint before the whole one.
- **Fix.** The client stores the marker of unknown rules just before each partial checkpoint, and deletes it just after. A client that fails in between reports that marker, and so gets a whole
  checkpoint. This covers every cause of such a failure, needs no new format, and also frees clients that are already stuck.
- **Rejected.** Sending no partial checkpoint after a removal. One reassigned order would then end the urgent rows of a long download for all clients, although few have a unique column.
  It would also miss a value that an update of a lower priority frees. The expected failure that asserted this design was replaced.
- **Tests.** `PartialCheckpointTest.sendsWholeCheckpointToClientThatHasFailedAtPartialOne` and `keepsPartialCheckpointsForClientThatReconnectsAfterOne`.
- **Cost.** Three more small lines for each partial checkpoint. Such a client still logs one error and waits for its retry delay.
