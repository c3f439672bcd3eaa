# An audience opened rules that were not deployed for it

Found by an independent model tester.

**Symptom.** An audience that came with restricting rules got every row of the previous rules, even while the deployment was held.

**Cause.** The token policy belonged to the rule set, not to a version.

**Fix.** When the policy changes, every other revision records its own in `StreamRecord.tokenPolicies`, and a token must satisfy both. Rebuilds,
`abort` and a restore use that record. A change of policy ends the rollback of a change in place.

**Tests.** `DeploymentSequenceTest.opens*`, `InPlaceCommandTest.opensNoEarlierRevisionToALaterAudience`, `AdmissionTest`. The tester's reproduction on
real processes was run once after the fix, and passed.

**Cost.** A new field at feature level 5; below it, a combined change is refused. An added audience gets 401 until its user has moved. A migration
that 0.4.0 started has no such record.
