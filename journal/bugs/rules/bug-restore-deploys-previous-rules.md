# A restore deployed the previous rules

Found by an independent model tester.

**Symptom.** After `metadata restore` of an export from the rollback window, users got rows that the exported deployment had revoked.

**Cause.** The restore always took the active stream, with the latest audience.

**Fix.** `RuleSetRestore` takes the version on which all users end, with that version's audience, and compiles it before the takeover. If the export
leaves that open, the operator selects a version.

**Tests.** `DeploymentSequenceTest.restores*`. The tester's reproduction on real processes was run once after the fix, and passed.

**Cost.** An export with divided users, or with a queued or unchecked deployment, needs `--rules-version`.
