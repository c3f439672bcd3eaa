# After a restart of all nodes, leaders stayed on slow nodes

- **Found by** an independent model tester, in a change that no release had (bebdb08d).
- **Symptom.** The metadata's leader never left a slow node. If the coordinator's last move had been that leader's, no stream's leader moved either.
- **Cause.** The change kept each leader in place until it had verified a restart. Only streams verify theirs, so the metadata's log stayed unverified for good.
  Its second rule stopped all moves while most replicators were slow, and counted recovered ones that were still waiting. With one such node of three, a slow one kept its leaders.
- **Fix.** Both rules are removed. They had shown no gain, and a stream with a backlog already keeps its leader.
- **Test.** `RestartTest.bareMajorityResumesUnverifiedWhenSecondMemberRestartsIntact` now asserts the opposite of what passed with the first rule. The second rule's test was removed with it.
