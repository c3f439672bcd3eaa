# Limits of one transaction applied to a whole outage

- **Found by** a review by a model, and by two independent model testers.
- **Cause.** No bump is written while no node runs, so the whole backlog is one interval of `TransactionAssembler`.

| Symptom: every stream re-snapshots after | Fix | Test in `TransactionAssemblerTest`, which failed without it |
|---|---|---|
| 70 transactions that each delete and insert 1,000 IDs | `ShardKeyChanges` loads as many transactions as fit, and drops each history at its last event | `mergesMovesOfOneIntervalThatTogetherExceedLimitOfTransaction` |
| One transaction in another database, and then a backlog above half of the free disk | An interval is held only from its first selected write of a transaction. No later event can change those before it | `holdsNoWriteBehindTransactionOfOtherCollections` |

- **Cost.** Three more passes over the held events for each 65,536 moved IDs. The delivered sequence is unchanged, so readers of release 0.6 agree with it.
- **Limit.** The backlog after a transaction on a replicated collection is still held on disk, and each transaction of any database takes 96 bytes of a limit of 64 MiB. Only a listing shows that a transaction has ended, and an outage has none.
