# An insertMany or updateMany of documents in many buckets exhausted the leader's heap

Found by an independent model tester.

**Symptom.** One `insertMany` or `updateMany` of 6,000 documents of 530 bytes, each in 900 buckets, stopped a node with a heap of 512 MB with `OutOfMemoryError`.

**Cause.** `ChangeFetcher` opens the prefetches of all slices of a batch at once, and `IndexOverlay` kept every change that committed while a prefetch was open. The
index records of one batch took 181 MiB. [The gateway's rows](bug-rows-retain-log-entries.md) held another 190 MiB.

**Fix.** The overlay retains at most 4 MiB of committed changes. It already ignored a prefetch whose later changes it no longer has, so it returns no stale value.

**Test.** `IndexOverlayTest.releasesCommittedChangesBeyondByteLimitAndIgnoresStalePrefetch`.

**Cost.** After 4 MiB of index changes have committed, the fetch thread reads the records of the rest of its batch again.
