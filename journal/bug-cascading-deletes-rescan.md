# Open: on DocumentDB, cascading deletes can cause a needless rescan

Found by an independent model tester, on the simulator.

**Symptom.** A job replaced an unreplicated queue by a rename each second, and deleted each entry and then the order with the same key. Each run rescanned the orders.

**Cause.** The first batch of each new identity yields [possible deletes](bug-delete-under-temporary-name.md), which precede the real ones.

**Partial fix.** The cursor omits a possible delete if the real one follows in the same batch, without an insert of that key between them.

**Test.** `RenameDetectorTest.ignoresDeleteInCollectionThatWasLoadedUnderAnotherName` is expected to fail.
