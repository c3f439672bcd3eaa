# On DocumentDB, writes under a reused or selected temporary name were lost

Found by an independent model tester, in the [detection of writes under another name](bug-rename-and-back.md).

**Symptom.** A job renamed a collection, updated it and renamed it back. Clients kept the old row for good if the job had used that name before, or if a wildcard of the rules matched it.

**Cause.** `RenameDetector` never examined a name again after reporting it, and did not examine selected names at all.

**Fix.** It examines selected and unselected names alike, and keeps a reported name unresolved. It reports the collection at the first write, and again when
a listing shows that the name has changed. Reporting every write would restart the scan forever after a permanent rename.

**Tests.** `RenameDetectorTest.reportsEachUseOfTemporaryNameAtItsFirstWriteAndItsEnd` and `reportsSelectedTemporaryNameThatNoLongerExistsAndKeepsItsEvents`.

**Cost.** Such a job can cause two scans instead of one. After a permanent rename, up to 1,000 batches each cost a listing, and then the cursor reopens.

**What remains.** Deletes under a name that no longer exists needed [a fix of their own](bug-delete-under-temporary-name.md).
If the name is used again before the cursor has listed the collections in between, an answer can precede the second report.
