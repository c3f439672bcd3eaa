# On DocumentDB, writes were lost if several collections or renames shared a temporary name

An independent model tester found the first two cases on the simulator. A review against the invariant in `RenameDetector`'s comment, and `RenameDetectorModelTest`, found the others.

| Lost write | Cause | Fix |
|---|---|---|
| The update of a second collection under one reused name | `reportedNames` had the name without the collection | It has both |
| The delete of a key that an earlier rename had inserted | The insert exempted the delete, although an update or a scan had replicated the key in between | No insert exempts a delete |
| Any write under a name that another replicated collection has at the listing | Only the identity was compared | Documents and keys are compared too |
| The first of two collections' writes to one key under one name | Only the last version of each key was compared | Every version is |
| A write under a reused name, if the collection has a second temporary name at the listing | Only a write under a vanished name started the watch of new names | Every listing that lacks a replicated name does |
| An update of a key that was inserted while an earlier watched collection had the name | The end of an unreported watch kept the remembered inserts | It clears them |

**Tests.** `RenameDetectorTest` has a case for each of the first four rows. `RenameDetectorModelTest` runs 20,000 seeded histories with a lagging cursor, and requires that a model of
the stream converges to the source, except for the [documented limits](../../../docs/guarantees.md#limits). It passed with `-Drename.seedCount=4000000`. It does not check intermediate
checkpoints, and its source does not change between the queries of one batch.

**Cost.**

- Deletes in a collection that is dropped before the cursor reads them now cost a key lookup and a possible delete in each replicated collection, even if the cursor saw their inserts.
  The names of a batch share the limit of 100,000 equally. If the application next deletes the same key from a replicated collection, a [needless rescan](bug-cascading-deletes-rescan.md) can follow.
- Writes to a renamed replicated collection are compared with every replicated collection until the cursor reopens, after 1,000 listings at most. A document that another one holds too rescans that one, except for most [dual writes](bug-dual-writes-restart-scan.md).
