# `StreamLogFaultTest.detectsPlantedDefect` failed now and then

Found by a full test run.

**Symptom.** The defect `SKIPS_ENTRY_FROM_DISK` caused `WRONG_PUSH`, and never the required `WRONG_REPLICA`.

**Cause.** The test was wrong. The defect can reach a subscriber before a replica, and after any violation a cluster no longer compares its replicas.

**Fix.** The test then starts a new cluster. It still requires the same violation, and still fails if a cluster shows none in 20 faults.
