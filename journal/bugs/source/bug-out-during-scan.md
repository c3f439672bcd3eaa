# On DocumentDB, a `$out` during a scan left removed rows in answered checkpoints

Found by an independent model tester.

**Symptom.** `$out` truncated a collection of which a snapshot had scanned a part. Answered checkpoints kept that part's rows until a probe reached one.

**Cause.** The reference key did not precede everything that the scan had verified. A scan that removed it chose a key of the new result instead, a repeated
insert of it was ignored in a pending range, and a chunk from before the truncation could be merged after an insert had supplied the key.

**Fix.** A snapshot's scan of a collection starts without a reference key, so the key is never merely stale. The first event or chunk supplies it, and a
chunk with an earlier low watermark replaces it by a key that no event has touched since. A successor comes only from verified keys. If the scan misses the key, or an event inserts it
again, the collection's scan restarts. The stored format is unchanged.

**Test.** `TruncationDuringScanTest`. Without the fix, 44 of its 50 directed runs and 7 of its 10 random ones fail.

**Cost.** Each `$out` restarts the scan of its collection, as one with old keys already did, so a snapshot ends only if that scan fits between two of them. A scan that an earlier release
began can restart once without need.

## The snapshot's own checkpoint

A second model tester saw a first snapshot published with the rows that a `$out` had removed during it. `COLLECTION_REPLACED` followed 0.6 s later.

**Cause.** The fix above made the reference key right, but only a checkpoint request made the stream look it up. A chunk was read before the `$out` and merged after it. The
`$out` inserted a replicated key again, which reveals nothing while that key's range is pending, and the last poll compares only identities.

**Fix.** `CheckpointGate` publishes the checkpoint that ends any snapshot only after a catalog check that began when the scans were complete. Treating every repeated insert in a pending range as a
truncation would not do: a re-snapshot's index has stale keys there, and a `$out` with only new keys has no such insert.

**Test.** `TruncationDuringScanTest.publishesNoRowThatOutRemovedDuringSnapshot`, for first, full and scoped snapshots. Without the fix, all 30 runs fail.

**Cost.** On DocumentDB a snapshot ends one check and one barrier later.

**A needless rescan.** The changed timing made `restartsNoScanForStaleKeysOrReportedDeletes` fail for one of its ten seeds. With the check and the wait for reloads turned off, it failed for 4 of 100.
A partly merged chunk kept offering its written keys as successors of the reference key, but was no longer told of their deletes, so the check looked up a deleted key.
The chunk now forgets the keys that it has merged or withdrawn, and 200 of 200 seeds pass.
