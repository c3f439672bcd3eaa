# On DocumentDB, writes to a collection that was renamed and renamed back were lost

Found by an independent model tester.

**Symptom.** While a stream was paused, a collection was renamed, written to and renamed back. Clients kept the old rows for good, and checkpoints were answered.

**Cause.** The cursor selected events by the rules' names, so it dropped those writes. The collection kept its identity, so no poll or probe noticed.

**Fix.** The cursor now excludes names instead: those of the unreplicated collections that exist when it opens. `RenameDetector` attributes any other name to a
replicated collection by its identity or, if the name is gone, by a document that the collection holds exactly as written. It then reports a discontinuity,
as MongoDB does for a rename, so no format changes. Treating every vanished name as a rename would re-snapshot after each temporary collection, and
verifying after each pause would scan the whole source.

**What remains.**

- [Some uses of a temporary name](bug-undetected-reversed-renames.md) leave no evidence that a cursor reads.
- If the source refuses `$nin` in a change stream, the cursor selects by name as before. Only the simulator has been tested.

**Tests.** `RenameDetectorTest`, `SourceAdapterIT.reportsWritesUnderTemporaryNameButNotThoseOfDroppedCollection`.

**Cost.** On DocumentDB, each new collection costs each cursor one listing, and an unreplicated one up to 16 MiB of events and a reopen. A copy of a replicated collection
that is dropped before the cursor reads its inserts causes a needless scan of the original. Two cursors can disagree about such a name. A stream
that must change between them within that interval of sentinel events then re-snapshots.
