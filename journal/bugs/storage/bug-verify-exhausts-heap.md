# The faster `verify` exhausted a small heap

- **Found by** `BoundedMemoryIT`, in one of its two cases, before the change was released.
- **Symptom.** A node with a heap of 192 MiB exited during `verify` of documents of 10 KB. With 160 MiB it did so in the first verification, with `OutOfMemoryError`.
- **Cause.** The scan had begun to read the next batch while workers evaluated the previous one. Batches were limited by count alone, so each was a reply of 16 MiB and its copies.
- **Fix.** A batch's count follows from the previous batch's bytes, for about 2 MiB.
- **Tests.** `CollectionScanIT.visitsLargeDocumentsInSmallBatches`.
- **Cost.** More round trips for documents above 1 KB. Its time was not measured.
- **Limits.** Large documents that follow small ones can still fill one reply.
