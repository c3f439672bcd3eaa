# An abort undid the audience of a lost candidate, but not its rules

- **Found by** `DeploymentModelTest`.
- **Symptom.** While a lost candidate with users was being sealed, `abort` succeeded and restored the audience. The candidate was then rebuilt, and got all users.
- **Cause.** `abort` assumed that a sealed candidate is being deleted.
- **Fix.** It is refused until the rebuild has started, as it was without a change of the audience. Reading that code showed that `rollback` directly after `abort` could keep a version whose held audience was gone. That is refused too.
- **Tests.** `RequestedDeploymentTest.refusesAbortWhileALostCandidateWithUsersIsSealed`, `DeploymentModelTest`.
- **Cost.** None.
