# A drop of documents in many buckets exhausted each leader's heap

Found by an independent model tester.

**Symptom.** After a drop of 8,200 documents with index records of 65 KB, every leader with a heap of 512 MB exited with `OutOfMemoryError`, also after restarts.

**Cause.** A comparison read up to 8,193 index records whatever their size, and a merge counted a removed document as 256 bytes.

**Fix.** A page of the index also ends at the bytes that its scan has reserved, and a merge counts the previous record and its REMOVEs. The page states its own end:
inferring the end of the range from a short page would have kept deleted rows silently. A key probe holds no records.

**Tests.** `ChunkScanTest.removesEveryDroppedDocumentInPagesOfBoundedSize` and `IndexOverlayTest.pageThatItsByteLimitShortensEndsBeforeTheUnreadKeys`. Both also fail
if a short page ends the range.

**Cost.** A scan of such documents takes more pages, each with one call to its worker.
