# One node's full disk exhausted the other nodes' heaps

**Found by** an independent model tester. With one disk of three below half of its reserve, 8 streams and a heap of 72 MiB, a healthy node exited with
`OutOfMemoryError` after 564 s.

**Cause.** The log for a storage node was limited only in bytes, but Ratis keeps about 240 bytes of heap for each entry. A node whose disk is full or
hangs flushes nothing and never counts as failed.

**Fix.** Those entries are also limited in number, to 1/16 of the heap for all streams. A storage node beyond the limit is dropped if the others have every
partition. Otherwise the count purges nothing, and the leader stalls with `STORAGE_LAGGING`, unless a seal is requested. The entries since the document
index's previous flush, those of 30 to 60 s, do not count: at a high rate, a current storage node would exceed the limit between two of its flushes.

**Test.** `RetainedEntryLimitTest`. In the same scenario, no node exits in 800 s: the records reach about 26,000, and then stay below 10,000.

**Cost.** A storage node that has missed more entries, 280,000 for each GiB of heap divided among the streams, copies its partitions from a peer. If no
copy of a partition flushes for that long, confirmations stop for all partitions of the stream. Only the leader's limit stalls a stream, so a follower with
a much smaller heap is not protected from that case. The share is outside the nine tenths that `MemoryBudget` divides.
