# One prepared transaction holds all checkpoints of a sharded source (open)

- **Found by** an independent model tester.
- **Symptom.** A shard's primary fell silent while another application committed transactions in an unreplicated database. The shard elected a successor, but no edit was confirmed until the old primary resumed.
  Status said `BARRIER_TIMEOUT`, and suggested `cluster take-over`.
- **Cause.** MongoDB's coordinators keep waiting for the silent member, so the transactions stay prepared on its successor. `TransactionAssembler` holds the interval of a transaction's first event until its last part has arrived.
- **Diagnosis.** `doctor` names each source shard with a transaction that has been prepared for over 10 s, and the remedy. `BARRIER_TIMEOUT` refers to it. That does not end the stall.

| Attempt | Why it fails |
|---|---|
| Release a transaction that no participant has prepared | In the tester's case on 7.0, the new primary had 20 prepared transactions |
| Release one that locks no replicated collection | `$currentOp` showed only the locks `Global` and `FeatureCompatibilityVersion` for those, and no namespace |
| Release one whose events so far are unselected; on paper | Its remaining part can be selected. Cursors with different filters would then put that part in different intervals, and a stream that changes from one to the other would lose it |
| Put a transaction in the interval of its last event; not built | Then only selected events would wait. But the sentinel events between its parts must not become checkpoints, which needs a mark for each filter in the spools' format |

**Tests.** `ShardedSourceIT.namesShardThatDoesNotCommitPreparedTransaction`. `deliversBumpsWhileTransactionOfUnselectedCollectionsIsPrepared` is expected to fail.
