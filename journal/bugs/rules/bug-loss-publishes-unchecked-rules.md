# The loss of a stream published unchecked rules

- **Found by** an independent model tester.
- **Symptom.** A stream lost its log during a staging or a migration. The new rules served without the comparison, and a misspelled filter removed every row from the clients.
- **Cause.** With nothing to compare, the checks returned no reason, which counted as a pass. After the loss of a partition they skipped the users in the same way.
- **Fix.** Other rules than those of a lost stream are held. Unlike a deployment that a check has held, the loss does not discard them, because they can revoke access.
- **Tests.** `LossDuringStagingTest`, `DeploymentModelTest`.
- **Cost.** The outage lasts until an operator runs `confirm` or `abort`. `--accept-row-loss` avoids that.
