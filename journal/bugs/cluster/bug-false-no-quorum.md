# The status reported `NO_QUORUM` for a cluster that had one

- **Found by** an independent model tester.
- **Symptom.** Two unreachable nodes registered at a one-node cluster. It kept confirming edits, but its status reported `NO_QUORUM`.
- **Cause.** `StatusCollector` skipped its read of the metadata if most members of the placement were unreachable. The placement also lists members that have never voted.
- **Fix.** It skips the read only if a call to the metadata leader has also failed since the last successful read.
- **Test.** `StatusCollectorTest`.
- **Cost.** Just after a real loss of the quorum, the status can take 2 s longer.
