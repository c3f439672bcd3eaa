# `mongorestore --drop` emptied the clients

- **Found by** an independent model tester.
- **Symptom.** A restore of a dump that includes `_sentinel_sync` removed every row from the clients until it ended. Status was healthy.
- **Cause.** The check for lost data ran only if a read happened to find no sentinel. The tool brings the sentinel back within milliseconds.
  If no bump had followed the dump, the restored sentinel was even valid, and no repair began.
- **Fix.** The check is a step of every repair that no operator has confirmed, and a confirmation lasts until an epoch is installed. A stream that
  sees the drop or rename of the sentinel's collection reports damage, whatever the sentinel holds afterwards. A stream whose source has fewer documents
  than before publishes only once their number has stopped rising for a second, because a restore that is half done passes the comparison.
  A stream without a leader at the repair stores its count before it scans. `cluster move-source` keeps a hold; a review of the code had found that it ended one.
- **Tests.** `DataLossGuardTest`, `ScopedSnapshotTest.endsEpochWhenSentinelIsDroppedAndRestoredWithSameCounter`, `SourceCommandsTest.keepsHoldThroughMove`.
- **Cost.** Every repair, also that of a takeover or a move, needs the leader of one stream, and is held if half of the documents are missing.
  A re-snapshot after a loss of documents publishes at least a second later. A restore that pauses for a second after half of the documents is published in that state.
- **What remains.** A second tester ran the real tool, which restores four collections at a time, the largest first. With four or more it drops the sentinel last, and clients
  lost their rows until then. Up to that drop, the events equal those of an application that reloads its collections, whose drops each answer must include.
  So release 0.5 told operators to pause the streams first. A stream now [waits for the reload](../../replication/reload-wait.md) of any dropped collection, and the pause that ends a restore is 3 s.
