# A deployment inherited the audience of a version that it replaced

- **Found by** an independent model tester.
- **Symptom.** After the rollback of restricted rules for a further audience, a deployment of the old, wide rules without options opened them to that audience.
  Deploying a held file again without options dropped its narrower audience and released its wider rules.
- **Cause.** An omitted option took the value of the latest version, although that version was being replaced.
- **Fix.** `DeploymentMethods.selectPolicy` refuses the command if the value depends on whether the replaced change counts. Taking the active version's value
  instead would leak in the other direction, after the rollback of a narrower audience with wider rules.
- **Tests.** `DeploymentSequenceTest.inheritsNoAudienceFromAReplacedVersion` and `releasesNoRulesWithoutTheirHeldAudience` failed without the fix.
- **Cost.** A corrected deployment must repeat `--audience` and `--required-claim` if the faulty one changed them.
