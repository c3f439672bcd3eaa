# IngestIT assumed which nodes are the readers

- **Found by** a run of CI on an overloaded machine.
- **Symptom.** All five cases timed out in `waitForSteadyState`, while status was healthy with node-1 and node-3 as the readers.
- **Cause.** The test was wrong. The readers are the first two spools of the placement, which appends nodes as they become eligible, while status sorts them by ID.
  The second spool of the placement always reads, so ten minutes in which node-2 did not show that it was the third. That order was inferred from the code, and not reproduced.
- **Fix.** The test takes the readers from its first steady status. It still requires exactly two healthy readers, and the same two after every fault. It passed in one run.
- **Cost.** None.
