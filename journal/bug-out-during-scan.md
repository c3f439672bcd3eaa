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
