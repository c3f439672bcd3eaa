# A discarded deployment opened earlier rules to its audience

- **Found by** an independent model tester, as a suspicion that the tests below confirmed.
- **Symptom.** Earlier, unrestricted rules were deployed for an added audience by mistake, and aborted or replaced before any user had them. A later deployment of that
  file without options was accepted, and gave the added audience all rows.
- **Cause.** `TokenPolicyHistory` replaced the policy of the rules when they were deployed, not when they became active.
- **Fix.** A migration or a held change adds its policy to the recorded ones, and an omitted option may widen none of them. Only the active version's policy replaces them.
  `confirm` accepts the policy that its held deployment recorded. The stored format is unchanged: a fingerprint can now occur more than once, and earlier builds read its first entry.
- **Tests.** `DeploymentSequenceTest.doesNotOpenPreviousRulesToAudienceOfDiscardedDeployment` and
  `InPlaceCommandTest.opensPreviousRulesToAudienceOfHeldChangeOnlyAtItsConfirmation` failed without the fix.
- **Cost.** The history is written only by deployments. Rules that became active and were replaced by a queued deployment keep their earlier policies, so their next deployment can need its options again.
