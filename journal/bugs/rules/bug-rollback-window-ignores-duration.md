# The rollback window ignored `--migrate-over`

Found by an independent model tester.

**Symptom.** A move of 30 minutes had a rollback window of 60 s.

**Cause.** The default window was computed before the requested duration was applied.

**Fix.** It is computed from the effective duration.

**Tests.** `InPlaceCommandTest.derivesRollbackWindow*`. The tester's reproduction on real processes was run once after the fix, and passed.

**Cost.** The old stream's disk is used for the documented time.
