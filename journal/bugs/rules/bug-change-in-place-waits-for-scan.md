# A small change of rules stopped confirmations for the rest of an unrelated scan

Found by an independent model tester.

**Symptom.** While a large new collection was scanned in the background, a change in place of a table with one row stopped all confirmations for 102 s.

**Cause.** The change starts a snapshot, which ends only when no range is pending, also outside its scope.

**Fix.** The leader defers the change until the background scans outside its scope have ended, and publishes checkpoints of the old rules meanwhile. It
waits for no scan that starts later, so new collections cannot starve the change. Completing the snapshot without those ranges would be wrong: during a
snapshot every page is merged, so the checkpoint could hold half of a renamed collection. The scan of a change also no longer waits to share its reads.

**Tests.** `RulesChangeTest.keepsAnsweringWhileChangeWaitsForBackgroundScanOutsideItsScope` and `waitsForNoBackgroundScanOfCollectionThatChangeRemoves`.

**Cost.** The old rules stay in force, and deliver new rows, until the background scan ends. `--migrate` does not wait for it. A rescan after lost events
cannot be deferred, and still waits for such a scan.
