# Open: on DocumentDB, cascading deletes can cause a needless rescan

Found by an independent model tester, on the simulator.

**Symptom.** A job replaced an unreplicated queue by a rename each second, and deleted each entry and then the order with the same key. Each run rescanned the orders.

**Cause.** The first batch of each new identity yields [possible deletes](bug-delete-under-temporary-name.md), which precede the real ones. So does each batch of a queue that has been dropped,
since [an insert no longer exempts a delete](bug-further-uses-of-temporary-names.md).

**Partial fix.** The cursor omits a possible delete if the real one follows in the same batch, without an insert of that key between them. In one run of 15 s, the job then caused 6 rescans instead of 14.

**Remedies that were considered and not built,** because each can lose a delete:

- Exempting the keys that the collection received under its earlier name. Up to the next sentinel event, a reversed rename of the orders with that delete gives the same events and listings.
- Letting the stream evaluate a possible delete only at the next sentinel event. Until then only the leader's memory has it, and its successor's cursor may exclude the name.

**Without a rename.** Since [no insert exempts a delete](bug-further-uses-of-temporary-names.md), a short-lived queue has the same effect. A job created a queue of 10 keys every 3 s,
deleted each entry and then its order, and dropped the queue. With 200 ms of lag, two runs of 25 s had 9 and 6 rescans and a median confirmation of 2.8 and 2.5 s. With the exemption they had
2 and 1 rescans and 0.26 s. That cost is accepted, because the exemption lost deletes.

**Tests.** `RenameDetectorTest.reportsPossibleDeleteInCollectionThatWasLoadedUnderAnotherName` shows the limit. `ignoresDeleteInDroppedQueueBeforeDeleteInSelectedCollection` is expected to fail.

**After a swap.** Deletes from a renamed collection and then from its replacement have the same effect. A later tester saw 17 to 25 rescans in 30 s, against 2 before the fix for lost deletes.
`RenameDetectorTest.ignoresDualDeleteAfterCollectionSwap` is expected to fail.
