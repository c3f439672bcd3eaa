# Two restarts of the source caused a re-snapshot while most replicators were down

- **Found by** an independent model tester, in [the fix for unverified events](bug-unverified-events-served-later.md).
- **Symptom.** Two of three nodes were stopped, and the source restarted twice, further apart than its retention. When the nodes returned, the streams re-snapshotted with `RESUME_TOKEN_EXPIRED`.
- **Cause.** The spool deleted its unverified segments at every reconnection, also to the same database.
- **Fix.** Before it records through an unverified connection, the spool writes a marker that is named after the connection generation. A later connection that finds
  this marker takes over the segments, and writes its own. The original never has a marker that was written to a copy.
- **Tests.** `ProvisionalSpoolTest.keepsUnverifiedEventsAcrossReconnectionsToSameDatabase` failed without the fix. `deletesUnverifiedEventsAfterReconnectionToAnotherDatabase` covers the copy.
- **Cost.** One marker for each connection that stays unverified. It can remain in `_sentinel_sync` after a crash or an outage.
  A node that started without a metadata quorum [needed the same fix](bug-reconnection-without-quorum-deletes-spool.md).
