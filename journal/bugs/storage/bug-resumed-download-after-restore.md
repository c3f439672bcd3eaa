# A download that resumed after a restore lacked rows

Found by an independent model tester, with the Node SDK.

**Symptom.** A third of 3,000 rows were deleted after a backup, a first download was interrupted, and node and source were restored. The client resumed
and completed checkpoints with 2,527 rows and matching checksums.

**Cause.** A page omits rows that operations after the page supersede. The restore undid those operations, but the checksum at the client's position is
the same in both histories. Storage also trusted a continuation's checksum, so the next MOVE cancelled the checksums of undone rows that the client held.

**Fix.** The continuation has the ID of the bucket's last operation at the page's checkpoint, and the checksum there. Storage answers CLEAR unless its history has both.
A client now stores the continuation as a resume marker above the floor too, once a page has omitted an operation.

**Tests.** `BucketStoreTest.continuationGetsClearAfterRestore*` and `reconnectAboveResumeFloorGetsOmittedRowAfterRestore`.

**Cost.** Up to 13 more bytes in a continuation, and at most one more seek for each page. Storage nodes of 0.4.0 and earlier ignore the new fields.
Most downloads of several pages from a compacted bucket have three more short lines for each page. Of the real SDKs, only the Node SDK was run with markers.

**Second fix.** The marker of a page with CLEAR followed that page. If the connection ended between the two and a restore followed, the client lacked the page's omitted rows.
Sending the marker first is [unsafe](bug-first-download-of-old-rows.md) only while the client has its old rows. So the gateway now sends a CLEAR with operation ID 1, removes
the old marker, and then sends the new marker and the page. After each line the client has its old rows, an empty bucket, or the page and its marker.
`ResumeMarkerTest.reportsMarkerOrEmptyBucketWhereverTheRestartIsInterrupted` failed without the fix, and `BucketStoreTest.reconnectBetweenClearAndItsMarkerGetsOmittedRowAfterRestore`
resumes from both new states after a restore. It costs one short line for each restarted bucket of several pages.
