# `cluster move-source` ignored nodes that did not answer

- **Found by** an independent model tester.
- **Symptom.** During an upgrade from 0.2.0, the command moved the cluster to one node's mistyped database, and confirmed clients got its rows.
- **Cause.** It compared only the addresses of the nodes that answered. Releases before 0.3.0 lack the method, and a slow node misses its timeout.
- **Fix.** It changes nothing unless every running node has answered, and below feature level 3 unless every node has.
- **Tests.** `SourceCommandsTest`.
- **Cost.** None for a cluster whose nodes answer.
