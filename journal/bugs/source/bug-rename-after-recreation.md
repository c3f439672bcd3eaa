# On DocumentDB, a recreated collection lost its writes under a temporary name

Found by an independent model tester.

**Symptom.** A collection was dropped and created again. Much later it was renamed, updated and renamed back while the stream was paused, and clients kept the old row.

**Cause.** A cursor lists the collections only when it meets an unknown name, so it had never seen the new identity under the replicated name.

**Fix.** If that listing lacks a replicated name of an earlier one, the unknown name is watched. It is reported once its identity appears under a replicated name.

**Tests.** `RenameDetectorTest.reportsTemporaryNameOfCollectionThatWasRecreatedAfterLastListing` and `ignoresNewCollectionAfterDropOfSelectedOne`.

**Cost.** After a replicated collection is dropped, new collections can cost up to 1,000 listings and one reopen of the cursor.
