# A mistyped claim was not held while no client was connected

- **Found by** an independent model tester.
- **Symptom.** The deployment passed, and clients lost their rows at their next connect.
- **Cause.** The sample had only connected users.
- **Fix.** Each gateway keeps the requests of its last 200 users of a rule set. The check of the rules uses them if no client is connected.
  Holding every deployment with an empty sample would also hold those of a cluster that never had clients.
- **Tests.** `MistypedCommandIT.holdsRulesWithMisspelledClaimAfterLastClientHasDisconnected` and `AdmissionTest.samplesDisconnectedUserOnceAsRecentUser` failed without the fix.
- **Cost.** Requests of up to 1 MiB for each rule set on a gateway. A needless hold if the rules use a claim that was added to the tokens after the last connect.
- **What remains.** Claims are not written to disk, so the sample is empty after a restart of all gateways. `UserLossesTest.reportsMistypedClaimIfNoGatewayKnowsAUser` is expected to fail.
