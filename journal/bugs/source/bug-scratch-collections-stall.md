# On DocumentDB, short-lived unreplicated collections stopped all confirmations

Found by an independent model tester, in the [detection of writes under another name](bug-rename-and-back.md). No release had it.

**Symptom.** With 40 replicated collections, a job that created and dropped 100 others in 3 s stopped confirmations for over a minute.

**Cause.** `RenameDetector` sent one query for each vanished name and replicated collection, one after another, inside a fetch. That outlasted the
silence timeout, and the reopened cursor started again.

**Fix.** One query for each replicated collection now covers all names of a batch, and eight run at a time. They run outside the fetch, which meanwhile
returns no events and reports progress, so no number of queries causes a reopen.

**Tests.** `RenameDetectorTest.searchesForDocumentsOfAllDroppedCollectionsAtOnce`, `ChangeCursorIT.reportsProgressInsteadOfBlockingDuringQueriesOfRenameDetector`.

**Cost.** The queries share the threads of the catalog checks, so they can delay answers.

**What remains.** A copy of replicated documents that is dropped before the cursor reads its inserts still causes a scan of the original
(`RenameDetectorTest.reportsCopyThatNoLongerExists`). Ignoring it would lose inserts under a temporary name, whose events are the same.
