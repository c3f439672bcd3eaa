# A rejected document could cause a false `RESUME_MISMATCH`

- **Found by** an independent model tester, by reading. A unit test then showed the two hashes; it was not run on real processes.
- **Symptom.** Take `WHERE details ->> 'kind' = 'repair' AND status = 'open'`, and a closed order whose `details` is not JSON. A spool delivers it and the stream rejects it. The stream's own cursor excludes it by `status` and reports a deletion.
  A stream that changed between the two before the next sentinel event computed another digest of the repeated events, and would re-snapshot.
- **Cause.** A document without rows had the hash of a deletion, but a rejected one, which has no rows either, had the hash of its content.
- **Fix.** From feature level 5, both have the hash of a deletion. The log stores the digest, so earlier levels keep the old hash.
- **A bug in the first fix.** Another tester showed a re-snapshot at the upgrade itself, when a position with the old digest was resumed at level 5. `PositionTracker` now computes both digests and accepts either.
- **Test.** `RejectedDocumentDigestTest`. Its first case fails with the old hash.
- **Cost.** The digest no longer distinguishes a rejected version from a deletion.
  Whether such a document counts as rejected still depends on the cursor.
