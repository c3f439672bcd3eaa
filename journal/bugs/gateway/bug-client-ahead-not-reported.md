# Status did not show clients ahead of their stream

- **Found by** an independent model tester.
- **Symptom.** After a restore with a wrong clock, clients got no confirmation while status was healthy.
- **Cause.** Only clients remember the lost IDs, and the gateway did not report their positions.
- **Fix.** Admission compares the highest reported position with the bound that it reads after the connect, which a lagging feed cannot lower. Status shows
  `CLIENTS_AHEAD` until the head reaches that position or the client disconnects. Positions are client input, so they move no counter.
- **Tests.** `AdmissionTest.reportsClientAhead*` failed without the comparison. `NodeConditionsTest.reportsClientsAheadFromFeatureLevelFive` covers the condition.
- **Cost.** Any user with a valid token can raise the warning, which names a user.
