# The previous rules were deployed for an added audience

- **Found by** an independent model tester.
- **Symptom.** A migration restricted the rules and added an audience. Deploying the previous file in the rollback window gave that audience all rows.
- **Cause.** `DeploymentMethods.selectPolicy` considered the active version's audience only while the new version could be discarded.
- **Fix.** A deployment of the active version's rules must name its audience and claim if the two versions differ in them.
  The same leak followed the end of the migration, an `abort` and a change in place, because nothing recorded deleted versions. `TokenPolicyHistory` now maps the fingerprints
  of a rule set's rules to their last policy, and an omitted option may not widen that policy. Applying it silently would instead lock out the added audience.
- **Tests.** `DeploymentSequenceTest.doesNotOpen*` and `InPlaceCommandTest.refusesChangeInPlaceToRulesThatPrecedeAnAddedAudience` failed without the fix.
- **Cost.** More refusals, also after an aborted deployment with a mistyped audience. A new metadata key with the policies of up to 100 rules for each rule set.
- **Limits.** Edited rules are new rules, and get the current audience. So do rules that only an earlier release has deployed and deleted.
