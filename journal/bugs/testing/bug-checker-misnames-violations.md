# The benchmark's checker misnamed two kinds of result

- **Found by** a review by a model, in the figures of 0.6.0.
- **Symptom.** A staged change's scan counted as `no_silent_resnapshot`. A tablet that an overloaded cluster never admitted counted as `no_lost_answer`, like one whose answer the service had lost.
- **Cause.** The tracker knew only the states of snapshots, and the checker did not see connections.
- **Fix.** A poll in which `staging.scannedBytes` has changed explains a scan. A held staging stays in status without progress, so it explains none. A tablet whose last request for a sync stream has completed
  no checkpoint violates `final_admission` instead. A workload that lists either of the earlier invariants checks the new one too, so no run passes that failed before for this cause.
- **Tests.** `StreamTrackerTest.acceptsScanOfStagedRulesOnlyWhileStatusShowsItsProgress`, `DefectDetectionTest.detectsTabletWhoseLastStreamCompletedNoCheckpoint`.
- **Limit.** During a staged scan, the source's counters cannot show whether the same stream also scans for another reason.
