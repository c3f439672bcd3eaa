# Open: three more mistakes of the rename detection

Found by an independent model tester, on the simulator. No fix has been attempted. Each test of `RenameDetectorTest` is expected to fail.

| Symptom | Cause | Test |
|---|---|---|
| The update of a second collection under one reused name is lost | `reportedNames` has the name without the collection | `reportsSecondCollectionUnderReusedName` |
| A delete during a second rename is lost if the key was inserted during the first and updated afterwards | The first rename is not reported, so its insert stays remembered | `reportsDeleteOfKeyThatWasUpdatedAfterEarlierRename` |
| Cascading deletes cause a rescan each time an unreplicated collection is replaced by a rename | Each new identity yields [possible deletes](bug-delete-under-temporary-name.md), which introduced this bug | `ignoresDeleteInCollectionThatWasLoadedUnderAnotherName` |
