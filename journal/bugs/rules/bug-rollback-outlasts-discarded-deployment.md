# A second rollback restored revoked rules

- **Found by** an independent model tester.
- **Symptom.** `rollback` discarded a staged deployment. A repeated one deployed the rules before the previous change in place, without checks.
- **Cause.** Staging and holding kept `rollbackText`.
- **Fix.** Every deployment that changes something ends the previous rollback, also a held change of the audience. Discarding a pending deployment removes a text that an earlier release has kept.
- **Tests.** `RequestedDeploymentTest.endsRollbackAtADeploymentThatIsDiscarded`.
- **Cost.** After a discarded deployment, the earlier rules need their file.
