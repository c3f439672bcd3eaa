# Qualified rules stopped after a rename of the database

Found by an independent model tester.

**Symptom.** After `move-source`, rules with `FROM app.orders` failed their stream, and no deployment could replace them.

**Cause.** Stored rules were validated against the current database name.

**Fix.** Qualifiers are checked only when rules are deployed.

**Tests.** `InPlaceCommandTest.compilesAndReplacesQualifiedRules*`. The tester's reproduction on real processes was run once after the fix, and
passed.

**Cost.** None.
