# The correction of a mistyped audience migrated every user

- **Found by** an independent model tester.
- **Symptom.** After a change in place, a mistyped `--audience` was held with a new stream. A deployment of the served values released that stream,
  and every client downloaded its rows again.
- **Cause.** A further audience needs a new stream after a change in place, so two versions can have the same rules. `findReusableStream` took the later one.
- **Fix.** It takes the active one if the new stream has no users and the deployment accepts no further tokens.
- **Test.** `InPlaceCommandTest.discardsStreamOfMistypedAudienceAtItsCorrection` failed without the fix.
- **Cost.** None.
- **Later.** A further audience [no longer needs a new stream](../../rules/bucket-names.md), so the fix was deleted. The test is now `correctsMistypedAudienceOfChangedStreamWithoutMigration`.
