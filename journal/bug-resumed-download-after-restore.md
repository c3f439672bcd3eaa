# A download that resumed after a restore lacked rows

Found by an independent model tester, with the Node SDK.

**Symptom.** A third of 3,000 rows were deleted after a backup, a first download was interrupted, and node and source were restored. The client resumed
and completed checkpoints with 2,527 rows and matching checksums.

**Cause.** A page omits rows that operations after the page supersede. The restore undid those operations, but the checksum at the client's position is
the same in both histories. Storage also trusted a continuation's checksum, so the next MOVE cancelled the checksums of undone rows that the client held.

**Fix.** The continuation has the ID of the bucket's last operation at the page's checkpoint, and the checksum there. Storage answers CLEAR unless its history has both.

**Tests.** `BucketStoreTest.continuationGetsClearAfterRestore*`.

**Cost.** Up to 13 more bytes in a continuation, and at most one more seek for each page. Storage nodes of 0.4.0 and earlier ignore the new fields.
