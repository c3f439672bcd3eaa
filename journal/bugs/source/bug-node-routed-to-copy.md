# One node that reached a copy of the database made every answer early

- **Found by** an independent model tester.
- **Symptom.** A recorded address led one node to a copy that was taken while the cluster was stopped. Six of six edits of the original were confirmed without the edit, with status healthy.
- **Cause.** Any sentinel at a recorded address was accepted. The node wrote the requests to the copy, and its spool delivered them.
- **Fix.** After each connection, a node writes a marker that a majority of the replicators, or a verified one, must find (`ConnectionVerifier`). Every call
  of the source is checked before and after it runs, because the driver reconnects by itself. A marker whose acknowledgement is lost or late still counts.
- **Without peers.** A node that is alone must keep the streams' positions from expiring. Its reader records and writes its own barriers, which nobody waits for,
  but the spool serves nobody until the connection is verified.
  Like a node that starts without a metadata quorum, it [marks its segments](../replication/bug-unverified-events-served-later.md) in a file. It deletes them unless a connection to [that same database](../replication/bug-second-source-restart-deletes-spool.md) is verified.
- **Tests.** `MarkerVotesTest`; `ProvisionalSpoolTest.servesProvisionalSegmentsOnlyOnceTheirConnectionIsVerified`; `SentinelServiceTest.writesNoStampToCopyAfterReconnection` and the five after it.
- **Cost.** A marker's write, a round trip and a deletion per node at each start and failover of the source. After either, a node serves no stream from the source until
  most replicators, or a verified one, reach the source too. Needs feature level 5.
- **Limit (assumption A6).** An exact copy that most replicators reach cannot be detected: they observe the same as after a failover in which the new primary has every write.
  Only the application knows which of the two databases receives its writes. Its backend could write each request's nonce through its own connection, so that a copy
  would delay answers instead, but that changes the client API and was not built. `SentinelServiceTest.writesNoStampToExactCopyThatAllNodesReach` is expected to fail.
