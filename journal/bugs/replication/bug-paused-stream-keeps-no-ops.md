# A paused or stalled stream kept a no-op entry for every connection

**Found by** an independent model tester, who saw a paused stream's records on the heap grow by 45 a second. No node ran out of memory.

**Cause.** A connection reads the stream's head with a quorum, which committed a no-op entry. A log is purged only up to its last entry with data, because
a restart must find that entry, and such a stream appends none.

**Fix.** Once 256 records follow the last entry with data, a ready leader uses the round of heartbeats that it
[already used with a full follower](../cluster/bug-full-follower-blocks-connections.md), under the same conditions. `commitNoOp` is unchanged, because the restart
rule needs its entry. Purging beyond the last data instead would leave files that earlier releases discard as damaged.

**Test.** `NoOpLimitTest`.

**Cost.** None.
