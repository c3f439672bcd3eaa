# An abort after a restore returned to the audience of the backup

- **Found by** an independent model tester.
- **Symptom.** A deployment with a narrower audience ended the hold of a restore. `abort` then served the restored audience, without a hold.
- **Cause.** The deployment removed the rollback text, but kept the previous policy. The hold was then removed by judging the state before the `abort`.
- **Fix.** A command that ends a hold leaves no predecessor, and the hold is judged on the resulting state. `confirm` of rules that were held in the backup ended the hold too, and is refused now.
- **Tests.** `RequestedDeploymentTest.offersNoAbortToTheAudienceOfABackup` and `refusesConfirmationOfRulesThatWereHeldInABackup`.
- **Cost.** None.
