# On MongoDB 6.0, a drop or rename that was rolled back during a scan removed rows

- **Found by** an independent model tester, on 6.0.16. 7.0.34 and 8.0.23 passed.
- **Symptom.** During a re-snapshot, the primary executed a drop and failed before replicating it. Clients were confirmed with fewer than half of 20,000 documents, and status was healthy.
- **Cause.** A majority read on 6.0 uses the latest catalog, so it returned nothing, which the scan took for the end of its range. No event followed, and the next poll found the same UUID.
- **Fix.** A chunk has its collection's identity on MongoDB too, as on DocumentDB. The stream discards a chunk whose identity differs from the recorded one, and reads it again.
- **Test.** `CollectionScanIT.distinguishesDroppedCollectionFromEmptyRange`. `UnreportedChangeTest.keepsRowsOfCollectionThatHadAnotherNameDuringOneRead` covers the stream.
- **Cost.** One more `listCollections` for the last chunk of each range. A worker of an earlier release reports no identity on MongoDB, so the fix is complete only once all nodes have it.
