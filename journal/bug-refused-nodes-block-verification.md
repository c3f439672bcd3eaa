# Refused nodes stopped a healthy one after a restart of the source

Found by an independent model tester, in [the verification of connections](bug-node-routed-to-copy.md). No release had it.

**Symptom.** Two of three nodes had a typo in `source.database`. After MongoDB had restarted, the third confirmed nothing.

**Cause.** The refused nodes counted as voters and never voted.

**Fix.** A node abstains if its address is not recorded and it finds no sentinel of this cluster. One that finds the sentinel still counts, because it may be the one that reaches the original.

**Test.** `SentinelServiceTest.verifiesConnectionWithoutNodesThatAreConfiguredForAnotherDatabase`.

**Cost.** None. A node that is stopped, or cannot reach its own source, cannot abstain.
