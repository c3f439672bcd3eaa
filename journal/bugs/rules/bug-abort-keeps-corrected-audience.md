# An abort kept a corrected audience

- **Found by** an independent model tester.
- **Symptom.** Rules were deployed with a mistyped audience, then the audience and the rules were corrected in turn. After `abort`, every token got 401. Status reports it.
- **Cause.** The correction of the audience names no stream, so `RuleSets.requestPolicy` forgets it at the next deployment.
  A held change overwrote the same record, with the same effect.
- **Fix.** A correction stays tied to the rules of the change that it corrects, unless it refuses a token that another version accepted. Such a restriction must outlast those rules.
  A held change names the stream of the change before it, whose record is restored when the hold ends.
- **Tests.** `DeploymentSequenceTest.restoresAudienceAtAbortAfterCorrectedAudienceAndRules` and `restoresAudienceAtAbortAfterAFurtherAudienceWasHeld` failed without the fix.
- **Cost.** An optional field, `TokenPolicyChange.previousStreamId`, which earlier releases ignore.
