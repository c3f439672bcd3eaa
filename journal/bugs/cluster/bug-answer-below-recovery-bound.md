# After a restore of the nodes and the source, an answer could be below a client's checkpoint

Found by the seeded simulation with gateways, in 1 of its first 1,200 seeds. Release 0.5.0 has the same code.

**Symptom.** All nodes and the source were restored from backups. A client's edit got an answer below the checkpoint that the client had completed before the
restore. That checkpoint lacks the edit, so P3 did not hold for it. Every checkpoint after the restore had the edit.

**Cause.** A restored leader pauses checkpoints until it has moved the counter to the clock, but it collects requests meanwhile. `Sequencer` discarded requests below the lower bound
only at an event that was itself below the bound and that it was asked to admit. The pause skipped those calls, so the first checkpoint above the clock answered the requests with their old IDs.

**Fix.** Each admission discards the requests at or below the lower bound. The gateway sends them again.

**Tests.** `SequencerTest.neverAnswersWithIdBelowLowerBoundThatBecomesKnownAfterRequest`, and `GatewayScenarioTest.raisesCheckpointsAndAnswersAfterRestoreOfNodesAndSource`,
which failed with 10 of 10 seeds before the fix.

**Cost.** A request that arrives during that pause waits for the gateway's next resend.
