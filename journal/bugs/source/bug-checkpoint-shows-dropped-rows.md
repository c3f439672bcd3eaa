# On DocumentDB, a checkpoint shows dropped rows beside later writes

Found by an independent model tester. It had been a documented limit since release 0.5.

**Symptom.** The application drops `orders` and then inserts a note. A client completes a checkpoint with the note and the orders, a state that the source never had (P2), in 4 of 4 tries. A rename and `$out` did the same.

**Cause.** DocumentDB has no events for these changes. Only answers waited for reads that exclude them, and those reads preceded the bump. The simulation's checker excused such checkpoints for 20 s.

**Wrong guess.** A round before every bump would not do: `$out` and another write can both fall between its lookup and the bump. A review by a model pointed that out before it was built. `Defect.CHECK_PRECEDES_BUMP` shows it.

**Fix.** `CheckpointGate` queues every sentinel event, and publishes those that a later check has covered (I13). [The design](../../source/check-after-bump.md) has the options and the cost.

**A second bug.** After one failed round, a leader used its own slower check for the rest of its term, because it compared the failure only with later rounds (`RoundTest.usesRoundsAgainAfterOwnCheck`).

**Tests.** The checker now exempts only the two cases that no read can show. `CheckedCheckpointTest` has the drop, the rename and `$out` with one and four stream shards, both exempt cases, a queue with lag, a backlog, a series of new
collections and the rate of bumps. `RoundTest` has a former primary, a duplicated bump and another writer's bump. `RoundDefectTest`, `RandomRoundTest` and `RandomSimulationTest` fail with the planted defect.

**What remains.** A7 excludes a rename that is reversed before the next listing, and a collection that is renamed into the rules and loses its documents without events before the stream has scanned it.
Events and reads then equal those of a history without the two changes, so no fix is possible.
