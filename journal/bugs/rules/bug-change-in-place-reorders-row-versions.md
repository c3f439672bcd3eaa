# A change in place could show another version of a row than a snapshot

- **Found by** an independent model tester, by reading. A unit test then showed the operations; it was not run with an SDK.
- **Symptom.** Two buckets give one row different columns, and a client shows the version of the later operation. After a write or a first snapshot that is the later rule's. A change in place of the earlier rule resent only its version, which then won until the next write.
- **Cause.** `Sequencer.applyDifference` compared each bucket's row alone.
- **Fix.** When a scan finds a difference in such a document, it resends all versions of that row in the rules' order.
- **Test.** `SequencerTest.keepsPrecedenceOfBucketsThatGiveOneRowDifferentColumns` failed without the fix.
- **Cost.** More operations for rows that differ between buckets, and none for other rows.
