# Five misleading statements in status and the dashboard

Found by an independent model tester.

**Symptom.** A paused stream reported `STREAM_BYPASSES_SPOOLS`. After a restart, the time left was 40 times too low. `abort` was advised for deleting
a rolled-back version while it would discard a hold. A held change in place was attributed to the serving version. An unknown user's diagnosis blamed
another rule set's stream.

**Cause.** The condition ignored the pause. A spool's catch-up seeded its average write rate. The three messages ignored the hold, the stream's role
and the other rule sets.

**Fix.** A paused stream has no such condition. A spool starts its average once it has been current for three seconds. The messages name the hold's
commands, the held version, and the rule set to which a possible cause applies.

**Tests.** `StreamConditionsTest`, `IngestScenarioTest.excludesCatchUpAfterRestartFromWriteRate` and
`DeploymentSequenceTest.advisesAbortOnlyForTheHoldWhileRolledBackVersionIsKept`.

`IngestIT.resumesBeyondRetentionAfterLeaderChangedDuringPause` shows that the warning was false.

**Cost.** A spool reports no write rate for its first three seconds.
