# A restore of the data without the sentinel leaves stale rows (assumption A4)

- **Found by** an independent model tester.
- **Symptom.** In one run without a control, documents were restored while `mongod` ran standalone, and the sentinel was left alone. Clients kept the newer rows, with status healthy.
- **Cause.** A standalone server writes no oplog, so the source breaks assumption A4: it omits changes between two sentinel events.
- **What is detected.** A restore on a running replica set has events. One that replaces a collection changes its UUID, which the next poll finds
  (`ScopedSnapshotTest.scansOnlyCollectionThatPollFindsReplaced`). One that replaces or drops the sentinel causes a repair.
- **Why the rest is not.** After an edit in place, the oplog, the tokens, the sentinel and the catalog equal those after an ordinary restart of `mongod`. Only the documents
  differ, so only a scan of all of them can tell the two apart, and P3 would require it before the first answer after every restart of any member: hours for 2 TB.
- **A bulk restore could be found.** That is not built. `local.startup_log` records a standalone start, but on 7.0 and 8.0 the documented user may not read it, and a rolling index build leaves the same record.
  A restore to an earlier time undoes each collection's last write, so a stream could verify its last written keys after each reopened cursor. That needs the keys in its log, and a scan of single keys.
  `RestoredDataIT.reportsRestoreOnStandaloneServer` is expected to fail.
- **Remedy.** Restore `_sentinel_sync` with the data, or run `stream resnapshot`. `verify` shows the differences.
- **Test.** `UndetectableViolationTest.answersWithoutOmittedEventAndReportsNothing` tests the limit, and `repairsOmittedEventInRequestedResnapshot` the remedy.
