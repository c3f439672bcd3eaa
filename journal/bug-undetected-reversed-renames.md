# Open: on DocumentDB, some reversed renames are not detected, and a dropped copy is mistaken for one

Found by an independent model tester.

In each row, the two executions give a cursor the same events, the same listings and the same documents in `orders`. Only a comparison of the whole collection with the
index is certain to tell them apart, which `verify` and `stream resnapshot` do.

| `orders` changes | `orders` does not change | The cursor assumes | Test that is expected to fail |
|---|---|---|---|
| `audit`, which the cursor excludes, is dropped. `orders` is renamed to `audit`, updated and renamed back | `audit` is dropped; `orders` already had that version | No change | `RenameDetectorTest.reportsWriteUnderNameThatExistedWhenCursorOpened` |
| `orders` is renamed to `temporary`, gets an insert and is renamed back. A new `temporary` gets no event, or a later one | A document of `orders` is copied to a new `temporary` | No change | `reportsInsertUnderTemporaryNameThatAnotherCollectionHasNow` |
| `orders` is renamed to `export`, gets an insert and is renamed back | A document of `orders` is copied to `export`, which is dropped | A change, so it rescans | `ignoresCopyThatNoLongerExists` |

The first row also covers a cursor that opens while the collection has its temporary name, and a temporary name that is itself replicated.

A scan has one such pair. Both renames fall between the two lookups of a read, whose query then returns nothing; or the range is empty. The scan assumes the latter
(`UndetectableViolationTest.keepsRowsOfCollectionThatHadAnotherNameOnlyBetweenLookups`). Reading twice would only require a second pair of renames.

**Remedies that were considered and not built.**

- Excluding no name would detect the first row, but every cursor would receive all events of the database and list the collections for each batch.
- A reopen whenever an excluded name loses its identity would never deliver a sentinel event while short-lived collections come and go.
- The stream's index can decide the other two rows for keys with rows, as it does [for deletes](bug-delete-under-temporary-name.md). That needs an event with a document which earlier releases do not apply, and so a feature level.

**Limits of the possible deletes.** One batch yields at most 100,000. None is reported for a key that the replicated collection has again, whose insert then causes the rescan.
