# A token was checked only once, against a copy that could be stale

Found by an independent model tester.

**Symptom.** A paused gateway admitted a token that the new policy refused, or handed open streams to a new rule set of the same name. Open streams of
a removed audience got the wider rules of the same deployment.

**Cause.** Only the transport checked the policy, with the node's copy of the metadata.

**Fix.** The router checks the token again after admission's linearizable read, and whenever the session's stream or revision changes. A recreated
rule set has new streams, so it needs no ID of its own.

**Tests.** `AdmissionTest.refusesToken*`, `endsSession*`, `servesSessionOfRemovedAudienceOnlyUntilTheRulesChangeInPlace`. The tester's reproduction on
real processes was run once after the fix, and passed.

**Cost.** No further read. A lagging node can still refuse a newly added audience until it has caught up.
