# The loss of a stream gave users other rules

Found by an independent model tester.

**Symptom.** The loss of an unused old stream deleted the healthy new one, and revoked rows returned. A rebuilt candidate lost its pace and rollback
window. A model's review found that the loss of the candidate returned its users to the old rules.

**Cause.** `redirectAfterLoss` aborted the migration whatever the candidate's share, and every rebuild had the fastest pace.

**Fix.** A lost candidate with users is sealed and replaced at the same share. A lost old stream is retired if no user stays on it. With divided
users, the operator decides.

**Tests.** `MigrationPlannerTest.retiresLost*`, `keepsDivided*`, `returnsNoUser*`, `keepsPace*`. The tester's reproduction on real processes was run
once after the fix, and passed.

**Cost.** Users of a lost candidate wait for its rebuild. Divided users on a lost old stream wait for `finish` or `abort`.
