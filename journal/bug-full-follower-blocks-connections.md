# During `DISK_FULL`, connecting clients got 503 instead of the last checkpoint

**Found by** an independent model tester. One follower was below half of its reserve, and the other was stopped.

**Cause.** A connection reads the stream's head with a quorum, which committed a no-op entry. A full follower that lacks one entry with data refuses
all later entries, so no no-op could commit.

**Fix.** While a follower refuses entries for lack of space, that read uses a round of heartbeats instead (`ReplicatedLog.confirmLeadership`). The leader
must be ready and must have applied its commit index, or its head could precede what a gateway or a storage node has seen. Only heartbeats sent after the
call count. `commitNoOp` is unchanged: the restart rule takes it for proof that a majority holds every entry, which a full follower's heartbeat is not.

**Test.** `FullFollowerTest`.

**Still open.** A leader that is elected in this state never becomes ready, because the follower refuses its first entry.
`FullFollowerTest.leaderThatIsElectedWithOnlyFullFollowerBecomesReady` is expected to fail.

**Cost.** None.
