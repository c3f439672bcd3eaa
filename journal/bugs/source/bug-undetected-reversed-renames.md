# Limit: on DocumentDB, some reversed renames are not detected, and a dropped copy is mistaken for one

Found by an independent model tester.

In each row, the two executions give a cursor the same events, the same listings and the same documents in `orders`. Only a comparison of the whole collection with the
index is certain to tell them apart, which `verify` and `stream resnapshot` do.

| `orders` changes | `orders` does not change | The cursor assumes | Test |
|---|---|---|---|
| `audit`, which the cursor excludes, is dropped. `orders` is renamed to `audit`, updated and renamed back | `audit` is dropped; `orders` already had that version | No change | `RenameDetectorTest.reportsWriteUnderExcludedName` |
| `orders` is renamed to `temporary`, gets an insert and is renamed back. A new `temporary` gets no event, or a later one | A document of `orders` is copied to a new `temporary` | No change | `reportsInsertUnderTemporaryNameThatAnotherCollectionHasNow` |
| `orders` is renamed to `export`, gets an insert and is renamed back | A document of `orders` is copied to `export`, which is dropped | A change, so it rescans | `reportsCopyThatNoLongerExists` |

The first row also covers a cursor that opens while the collection has its temporary name, and a temporary name that is itself replicated.

A scan has one such pair. Both renames fall between the two lookups of a read, whose query then returns nothing; or the range is empty. The scan assumes the latter
(`UndetectableViolationTest.keepsRowsOfCollectionThatHadAnotherNameOnlyBetweenLookups`). Reading twice would only require a second pair of renames.

**Two remedies that were built and discarded.** Both exclude no name, so that the cursor receives the writes of the first two rows. Each ran once, on a busy machine, with
`bench --workload workloads/peak.yaml --scale-down --no-pinning --scale 0.02 --nodes 3 --cold-data 0 --hot-data 0.1 --warmup 15 --duration 20`. That workload inserts 23 documents a second into
the unreplicated collection `telemetry`.

| The cursor, at a write under an unreplicated name | Result |
|---|---|
| Discards it (unchanged) | No violation. Stage `delivery`: 1.6 ms at the median, 5.5 ms at p99 |
| Rescans every replicated collection | **No request of 544 was answered.** All twelve streams re-snapshotted from the first write on, and never finished. It would work only if the operator listed every unreplicated collection, and if none of them were ever a rename's target |
| Lists the collections, and searches every replicated one for the document | No violation. `delivery`: 1.1 ms at the median, 18 ms at p99, because each batch with such a write waits for a listing and eight queries. At the peak's 1,150 such writes a second, every batch would |

The search also leaves the fault in place. It misses a write that a later one has replaced, and two replicated collections that exchange names twice, unless it reads back every one of the
30,000 writes a second. It mistakes each archive copy of a replicated document for a rename, and rescans. No variant of the cursor affects the scan's pair. So these cases are an assumption of the
guarantees, and only a comparison of the whole collection repairs them.

**Remedies that were considered and not built.**

- A reopen whenever an excluded name loses its identity would never deliver a sentinel event while short-lived collections come and go.
- The stream's index can decide the other two rows for keys with rows, as it does [for deletes](bug-delete-under-temporary-name.md). That needs an event with a document which earlier releases do not apply, and so a feature level.

**Why A7 stays (release 0.7, from a review by a model).** The table shows that the cursor cannot decide, not that no fix exists: a rescan is right in both executions. So those three tests now assert the right
result and are expected to fail. What rules a fix out is its cost:

- A comparison whenever an excluded name changes its identity never starts if `audit` is renamed away, `orders` takes its name and is written to, and both renames are reversed. No identity differs afterwards, and the cursor has excluded the event.
- A cursor that excludes nothing does not help. Two replicated collections can exchange their names twice, so any event can belong to another collection, and only a read of its document tells.

A sound fix therefore reads the source once for each write, 30,000 times a second at the peak. A comparison in the background would only shorten the time for which answers are early.

**Limits of the possible deletes.** One batch yields at most 100,000. None is reported for a key that the replicated collection has again, whose insert then causes the rescan.
