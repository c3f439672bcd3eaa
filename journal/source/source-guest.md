# Leaving the source alone, and changes that have no event

The measurements below are from MongoDB 7.0.34 and 8.0.23 with one member, on a shared machine. Nothing ran against Azure or the DocumentDB engine.

## Post-images

Release 0.2.0 created the collections that the rules name and ran `collMod` from the change cursors, with no time limit. Behind one open transaction, the
application's insert and an unrelated confirmation each waited 19 s. After `dropDatabase`, the recreated collections made `mongorestore` lose validators.

| `maxTimeMS` of `collMod` | On an idle collection, of 20 | Behind an open transaction |
|---|---|---|
| 300 | Not run | A second transaction failed with LockTimeout on both versions |
| 1 | 19 succeeded on 7.0, and 4 on 8.0 | Returned after 1 to 2 ms |
| 3 (chosen) | All succeeded | Returned after 3 to 4 ms |
| 5 | All succeeded | Returned after 5 to 6 ms, which reaches the 5 ms that a transaction waits for a lock |

A short limit in the usual sense, such as 300 ms, was the wrong first guess: it still aborts the application's transactions. The price of 3 ms is that a collection
which always has an open transaction never gets post-images by itself. A snapshot then reports `POST_IMAGES_PENDING` with the command to run. It waits instead of
scanning, because each update without an image would restart the scan. The driver reports the expiry as `MongoExecutionTimeoutException`, not as a command error, which the first version missed.

## Documents without insert events on MongoDB

Each command ran beside two cursors, on both versions.

| Command | Default events |
|---|---|
| `cloneCollectionAsCapped` | None |
| `convertToCapped`, `$out`, `mapReduce` with an output, a rename from another database | A rename into the target |
| A rename to another database | A drop |
| `$merge`, `applyOps`, an insert that creates the collection in a transaction, eviction from a capped collection | Document events |

`showExpandedEvents` reports the clone's `create`, and was rejected: that event precedes the copy, so a scan that it starts could end before the copy does.
`showMigrationEvents` delivers the inserts themselves and needs no scan. MongoDB tests that option but does not document it, so `ChangeCursorIT` checks it.

## Polls that fail

On a source without drop events, the poll is the only evidence that the rows still exist. A listing before every checkpoint would remove the window altogether, but adds a
round trip to each confirmation, and was not built. A stream instead withholds checkpoints once its first unanswered poll is `stall_timeout` old. It counts from the
request, so polls that hang or are discarded count too. A new leader cannot extend the bound for long, because it opens no cursor until a listing succeeds.

## `$out` on the DocumentDB engine

| Option | Outcome |
|---|---|
| Compare document counts | Rejected: the index holds only the documents that the rules select |
| Repeat the snapshot's scan slowly | Rejected: it transfers whole documents, a filtered page can examine a whole range, and its requests would pace other streams' shared scans |
| Treat an insert of an indexed key as evidence | Added with feature level 4, at which spools store that an event is an insert. It is exact, precedes the next checkpoint, and needs no read that the stream did not make already. An `$out` with only new keys has no such insert, so the probe stays; every old key is then missing |
| Ask the source for 500 indexed keys after each poll | Chosen. Its cost is independent of the source's size, it needs no timer, and the existing verification scan decides every suspicion |

The first version scanned after one probe. `BenchFaultIT.keepsInvariantsUnderRandomFaults` then failed once with `no_silent_resnapshot` during a rolling restart.
That run's logs do not show the scan's cause. The simulation does reproduce such a scan: any delete that a lagging stream has yet to apply looked like a removal.
A key must now be missing in two probes with a barrier between them. `scansNoDocumentBecauseOfUnappliedDelete` tests that.

The probe's cost on a real engine is not measured. Adding truncation to the random simulation made one introduced defect surface in a collection that the checker
exempts, where it was reported as a liveness failure. The checker now reports rows that still differ at the end of a run as a violation of P2.

The model's first probes drew from the simulation's one random generator, which changed every scenario's schedule and failed two. A sweep of 60 seeds showed that
`SlowSourceTest.replacesReadersThatDeliverNothing` failed for 25 seeds without probes and 11 with them, and the restore between two streams of a migration for none and one, by
ending its re-snapshot 1.5 s late. Probes now have their own generator. That keeps the scenarios' schedules, and does not remove their dependence on the seed.
