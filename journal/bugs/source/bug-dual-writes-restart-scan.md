# On DocumentDB, dual writes after a collection swap restarted the scan at every batch

Found by an independent model tester, on the simulator.

**Symptom.** `orders` was renamed to `orders_old` and replaced, and the application inserted each new document into both. Every request got `SNAPSHOT_IN_PROGRESS` for 66 s.

**Cause.** [Writes to a renamed collection are compared with every replicated one](bug-further-uses-of-temporary-names.md). Each matched `orders`, and each match restarted its scan.

**Fix.** After the first report, `DualWriteMatcher` holds a match until the next sentinel event or planned reopen. It discards the match if the replicated collection has its own event
with the same document in that interval, because the streams apply that event.

**Rejected.** One report at the first match and one when the name changes: if the replacement had that name between two listings, checkpoints would lack its write, and a reopen would lose it.
Matching across sentinel events: a scan can replace the delivered document there.

**Tests.** `RenameDetectorTest.ignoresDualWritesAfterCollectionSwap` fails without the fix. Two tests beside it require a report for each undelivered write.
`RenameDetectorModelTest` passed with `-Drename.seedCount=2000000`. Its documents are unique, so it checks the delayed reports but not the discarded ones.

**Cost.** While a cursor watches a renamed collection, it retains up to 4 MiB of events beyond its current batch.

**What remains.** A sentinel event between the two writes still causes a rescan, until the cursor reopens after 1,000 listings. `ignoresDualWriteAroundSentinelAfterCollectionSwap` is expected to fail.
One run at each rate, with 50,000 documents:

| Interval of the dual writes | Duration | Rescans | Longest confirmation |
|---|---|---|---|
| 200 ms | 70 s | 15 | 0.9 s |
| 50 ms | 45 s | 17 | 2.4 s |
| 10 ms | 45 s | 6 | 3.8 s |

A scan that takes longer than the interval between those rescans completes only after the reopen.
