# On DocumentDB, deletes under a temporary name and writes under a reused one were lost

Found by an independent model tester.

**Symptom.** A collection was renamed, written to and renamed back, and answered checkpoints lacked the writes in these cases.

| Case | Cause | Fix |
|---|---|---|
| Only deletes | They have no document to compare | The cursor reports a *possible delete* in each replicated collection that lacks the key. A stream that has the key rescans that collection |
| Another collection had the name since the cursor opened | The name was resolved once | Each batch with a new unreplicated name needs a listing |
| Another collection has the name when the cursor reads the writes | Only its identity was compared | Updates and deletes of keys that were not inserted under the name are compared too |
| The collection had been recreated, and another new one was written first | A lost name was remembered for one listing | It is remembered until it returns |
| The collection has a second temporary name when the cursor reads the writes | It was not compared | Every new name is watched while a replicated one is missing |

The cursor cannot decide about a delete, because nearly every collection lacks a given key, and rescanning them all would follow the cleanup of any dropped collection. A possible delete is encoded as the
delete of an array, which cannot be an `_id`, so spools and streams of earlier releases accept it without effect. Positions do not count it, because cursors can disagree about it.

A second independent model tester broke the first version in three ways. Each has a case in `RenameDetectorTest` that failed without its fix.

| Case | Cause | Fix |
|---|---|---|
| Deletes of equal keys in a new unreplicated collection and in a replicated one rescanned the latter again and again | Each possible delete preceded the real one | Under a name that exists, only the first batch yields possible deletes |
| A key was inserted during one rename and deleted during the next | The insert was remembered | A reported rename clears the remembered inserts |
| An update under a reused name was lost after a replicated collection had been dropped | Watched names were not compared | They are, unless they have a replicated identity |

The first fix leaves one needless rescan possible. It also misses a delete under a reused name if an earlier batch of that rename gave no evidence
(`reportsDeleteInSecondBatchUnderNameThatAnotherCollectionHasNow` is expected to fail).

**Tests.** `RenameDetectorTest`, `SourceAdapterIT.reportsDeleteUnderTemporaryName`, and the three tests of possible deletes in `UnreportedChangeTest`.

**Cost.** On DocumentDB, a new unreplicated collection costs each cursor up to 1,000 listings, not one, before the reopen that excludes it. A copy that is dropped while the cursor is still reading it can
now cause the needless rescan too. A leader of an earlier release counts possible deletes, so a change of leader between releases before the next sentinel event re-snapshots.
