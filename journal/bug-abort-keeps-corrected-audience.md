# An abort kept a corrected audience

- **Found by** an independent model tester.
- **Symptom.** Rules were deployed with a mistyped audience, then the audience and the rules were corrected in turn. After `abort`, every token got 401. Status reports it.
- **Cause.** The correction of the audience names no stream, so `RuleSets.requestPolicy` forgets it at the next deployment.
- **Fix.** None yet.
- **Tests.** `DeploymentSequenceTest.restoresAudienceAtAbortAfterCorrectedAudienceAndRules` is expected to fail.
