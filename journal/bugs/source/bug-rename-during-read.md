# On DocumentDB, a brief rename during a snapshot lost a range of rows

Found by reading the scan's code, and reproduced on the simulator.

**Symptom.** A collection was renamed and renamed back between two polls, without any write. If a chunk was read in between, the snapshot removed or omitted the rest of that range for good.
After a rename of 200 ms, a confirmed checkpoint had 3 of a client's 30 rows.

**Cause.** A query of a missing collection returns no documents, which looks like the end of the range. The final poll showed the recorded identity.

**Fix.** A chunk carries the identity of the collection that was read, which is looked up again if the chunk ends its range. The leader discards a chunk with another identity than the recorded one.
The identity is an optional end of the digest: earlier releases do not read it, and their workers' chunks are accepted as before.

**Tests.** `UnreportedChangeTest.keepsRowsOfCollectionThatHadAnotherNameDuringOneRead`, `SourceAdapterIT.readsChunkWithIdentityOfItsCollection`.

**Cost.** On DocumentDB, one more command for each range. Both renames within one read [remain undetected](bug-undetected-reversed-renames.md).
