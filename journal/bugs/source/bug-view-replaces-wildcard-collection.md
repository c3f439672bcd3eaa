# A view that took the name of a wildcard's collection made the re-snapshot loop

- **Found by** an independent model tester, on MongoDB.
- **Symptom.** The rules read `orders_%`. `orders_old` was renamed, and a view on it got the old name. The stream stayed in `resnapshotting` and refused every request until the view was dropped.
- **Cause.** A wildcard lists no views, so the stream scanned the unlisted name to remove its rows. The scan read the view's documents instead, so the next poll planned it again.
- **Fix.** `CollectionScanner.readChunk` treats a view or time series as an absent collection. The listing still refuses one that a rule names, with `COLLECTION_UNSUPPORTED`.
- **Test.** `CollectionScanIT.scansViewAsAbsentCollection`.
- **Cost.** None: each chunk already read the catalog entry.
