# A mistyped claim was not held while no client was connected

- **Found by** an independent model tester.
- **Symptom.** The deployment passed, and clients lost their rows at their next connect.
- **Cause.** The sample had only connected users.
- **Fix.** Each gateway keeps the requests of its last 200 users of a rule set. The check of the rules uses them if no client is connected.
  Holding every deployment with an empty sample would also hold those of a cluster that never had clients.
- **Tests.** `MistypedCommandIT.holdsRulesWithMisspelledClaimAfterLastClientHasDisconnected` and `AdmissionTest.samplesDisconnectedUserOnceAsRecentUser` failed without the fix.
- **Cost.** Requests of up to 1 MiB for each rule set on a gateway. A needless hold if the rules use a claim that was added to the tokens after the last connect.
- **Second fix.** Claims are not written to disk, so the sample is empty after a restart of all gateways. `UserLosses` then compares the rules alone, and holds a
  deployment in which an existing table depends on a claim or parameter that the current rules do not read. `UserLossesTest.reportsMistypedClaimIfNoGatewayKnowsAUser`
  and `reports*WithoutUsers` failed without it. A correct new claim needs `confirm` in that state, also in a cluster that never had clients.
  Another independent model tester showed that it ignored the keys of a nested claim, which it now compares too.
- **Third fix.** An independent model tester showed that a key passed if it was read through `json_each` or another function, because only chains of extractions from a parameter
  were compared. Now every extraction in a request's selection is, and every expression on `json_keys` or on the `key` of `json_each`. A renamed sync stream is held too if no
  sampled user subscribes to it. `reportsMistypedKeyOfFunctionResultWithoutUsers`, `reportsOnlyChangedConditionOnIteratedClaimWithoutUsers` and
  `reportsMistypedStreamNameWithoutSubscribers` failed without it. An intended rename needs `confirm` in that state, and so does a known key that is read through another function.
- **Limits.** Without users, a wrong claim that another rule already reads passes, and so does a misspelled value with which a claim is compared.
- **Fourth fix.** An independent model tester found two more deployments that passed without users: a misspelled key in `lower(key) = 'region'` on `json_each`, and the removal of
  `auto_subscribe` from a sync stream. Now an expression counts if any part of it yields keys, and a sync stream that loses `auto_subscribe` is held.
  `UserLossesTest.reportsMistypedKeyThatIsComparedThroughFunctionWithoutUsers` and
  `reportsRemovedAutoSubscribeWithoutUsers` failed without it. An intended removal needs `confirm` in that state.
