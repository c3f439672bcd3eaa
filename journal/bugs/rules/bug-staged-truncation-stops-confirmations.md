# `$out` on a staged collection stopped confirmations at the switch

- **Found by** an independent model tester.
- **Symptom.** On DocumentDB, `$out` replaced a collection that only the staged rules read. The staged scan completed with old and new rows, and the switch scanned the collection again while confirmations waited for 20 s.
- **Cause.** The staged scan recorded a reference key, but only the catalog check after the switch looked it up.
- **Fix.** Every staged poll looks up those keys, also after the completion and during a hold. `StagedKeyCheck` restarts the staged scan after two misses in a row that no event explains. A poll with a miss completes nothing before a barrier has explained it.
- **Tests.** `StagedRulesTest.scansATruncatedStagedCollectionAgainBeforeTheSwitch`, and `doesNotRescanAStagedCollectionWhoseReferenceKeysAreDeleted` for false alarms.
- **Cost.** On DocumentDB, one key lookup for each added collection and poll during a staging.
- **Limits.** A truncation between the last poll and the switch is still found by the switch, and confirmations then wait.
