# On DocumentDB, two update passes under a temporary name were lost

Found by an independent model tester, in the [detection of writes under another name](bug-rename-and-back.md).

**Symptom.** While the nodes were stopped, a script renamed a collection, updated 2,000 documents twice and renamed it back. Clients kept the old rows, and status was healthy.

**Cause.** After 1,000 versions without a match, `RenameDetector` took the name for a dropped collection. The versions that would have matched came later.

**Fix.** The limit is gone: the last version of every document in a batch is compared.

**Test.** `RenameDetectorTest.reportsTemporaryNameIfOnlyItsLastWriteIsStillCurrent`. The test of the limit now requires that the name stays unresolved.

**Cost.** If a collection is created and dropped before a cursor reads its first event, each of its documents costs one key lookup in each replicated collection.
