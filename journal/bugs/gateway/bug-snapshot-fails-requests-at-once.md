# Checkpoint requests were retried without pause during a snapshot

- **Found by** an independent model tester, with 400,000 clients.
- **Symptom.** Eight minutes into a re-snapshot, the gateways refused 75,000 requests a second, although the clients had a retry delay of 5 s.
- **Cause.** `/write-checkpoint2.json` failed at once during a snapshot, and every client that had edited repeated it.
- **Fix.** Both routes wait for the request's timeout of 20 s, and only then report `SNAPSHOT_IN_PROGRESS`. A client that moves from another service waits in the same way, without an admission slot.
  A waiting request keeps a socket, so at the socket limit a new socket displaces the oldest request.
- **Tests.** `SessionTest.servesLastCheckpointDuringResnapshotAndOnlyDifferencesAfterIt`, which had asserted the immediate failure, and `ConnectionRegistryTest.sendsHeldRefusalsEarlyBeforeItDisplacesTheOldestRequest`. The first failed with the immediate failure restored, and the second without the hold and without the displacement.
- **Cost.** An SDK uploads nothing while it waits for an answer, so during a snapshot a further edit reaches the backend up to 20 s later.
