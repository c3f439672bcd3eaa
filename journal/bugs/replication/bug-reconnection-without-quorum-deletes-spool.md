# After a start without a quorum, a restart of the source caused a re-snapshot

- **Found by** a model, while it fixed [the same bug of a running node](bug-second-source-restart-deletes-spool.md). Real processes on the simulator re-snapshotted without the fix, and resumed with it.
- **Symptom.** A node waited for a metadata quorum, and the source restarted after more than its retention. The node deleted the recorded events when it joined.
  A restart of the node deleted them too.
- **Cause.** The provisional spool wrote no marker, so it could not recognize its database through another connection.
- **Fix.** It writes the marker once the sentinel has the cluster's ID and the copy's epoch. A later connection or process that finds the marker takes over the segments.
  The reader records nothing through any other connection, and the segments are still served only after the peers have verified such a connection.
- **Tests.** `ProvisionalSpoolTest.keepsEventsAcrossReconnectionAfterStartWithoutQuorum` and `keepsEventsOfStartWithoutQuorumOnlyForSameDatabase` failed without the fix.
  `deletesEventsOfCopyThatHasMarkerOfStartWithoutQuorum` covers a copy.
- **Cost.** One marker for each such connection, which can remain in `_sentinel_sync`. If the source hangs, joining waits for the timeout of the marker's query or write.
- **Limit.** A node that has reconnected, and then joins while the source does not answer, cannot look for the marker. It deletes the segments, so that its spool can start and serve the earlier ones.
  `keepsEventsOfStartWithoutQuorumIfNodeJoinsWhileSourceIsDown` is expected to fail.
