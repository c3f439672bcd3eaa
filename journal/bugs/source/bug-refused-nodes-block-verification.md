# Refused nodes stopped a healthy one after a restart of the source

Found by an independent model tester, in [the verification of connections](bug-node-routed-to-copy.md). No release had it.

**Symptom.** Two of three nodes had a typo in `source.database`. After MongoDB had restarted, the third confirmed nothing.

**Cause.** The refused nodes counted as voters and never voted.

**Fix.** A node abstains if its address is not recorded and it finds no sentinel of this cluster. One that finds the sentinel still counts, because it may be the one that reaches the original.

Another tester showed the same stall with two joiners that were never reachable. Nodes that count as failed are no longer voters either.

**Tests.** `SentinelServiceTest.verifiesConnectionWithoutNodesThatAreConfiguredForAnotherDatabase` and `verifiesConnectionWithoutFailedNodes`.

**Cost.** None. A stopped node still counts until `cluster.replacement_timeout`, and one that cannot reach its own source for as long as it runs.
