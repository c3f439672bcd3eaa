# `verify` never finished on a large collection

Found by an independent model tester, in [the separate scan of `verify`](bug-verify-shares-snapshot-scan.md). No release had it.

**Symptom.** With 18 GB in one collection, every attempt ended with "operation exceeded time limit".

**Cause.** `PinnedSession` adds `maxTimeMS` to each `find` that has none, and MongoDB counts it over all batches of the cursor. Every other `find` reads one page.

**Fix.** The scan passes `maxTimeMS: 0`. The read timeout still limits each batch.

**Test.** `CollectionScanIT.visitsDocumentsWithoutTimeLimitForWholeCursor`.

**Cost.** None.
