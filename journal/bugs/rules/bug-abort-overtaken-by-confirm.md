# `confirm` applied rules that `abort` had discarded

Found by an independent model tester.

**Symptom.** Both concurrent commands succeeded, and the held rules emptied the clients.

**Cause.** The update after planning did not compare the held rules or the rollback text.

**Fix.** It now requires both to be unchanged.

**Tests.** `InPlaceCommandTest.refusesConfirmationOfRulesThatAreAborted*`. The tester's reproduction on real processes was run once after the fix, and
passed.

**Cost.** None.
