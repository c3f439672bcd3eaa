# A deleteMany of documents in many buckets exhausted the leader's heap

Found by an independent model tester.

**Symptom.** One `deleteMany` of 12,000 documents with index records of 70 KB stopped one leader after the other with `OutOfMemoryError`, with heaps of 512 MB.

**Cause.** Slices are sized by their events, and a delete event is small. The pool prefetched the index records of a whole batch, and the REMOVEs of a batch were
appended without back pressure. Nothing counted the evaluated rows of small documents with large arrays either.

**Fix.** A prefetch holds at most 64 KiB. The fetch thread waits for append capacity before each slice, and before each event of a slice whose prefetch is
truncated. The pool skips slices while the evaluated ones fill the stream's share of `memory_bytes`; the fetch thread then evaluates them in turn.

**Tests.** `IndexOverlayTest.prefetchOmitsValuesBeyondItsByteLimit`. Only the tester's reproduction on real processes covers the waits in `ChangeFetcher`, and no test
shows the limit on evaluated rows.

**Cost.** Records beyond the limit are read on the fetch thread, so mass deletes of documents with records above 512 bytes are slower.
