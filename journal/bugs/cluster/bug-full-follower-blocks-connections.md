# During `DISK_FULL`, connecting clients got 503 instead of the last checkpoint

**Found by** an independent model tester. One follower was below half of its reserve, and the other was stopped.

**Cause.** A connection reads the stream's head with a quorum, which committed a no-op entry. A full follower that lacks one entry with data refuses
all later entries, so no no-op could commit.

**Fix.** While a follower refuses entries for lack of space, that read uses a round of heartbeats instead (`ReplicatedLog.confirmLeadership`). The leader
must be ready and must have applied its commit index, or its head could precede what a gateway or a storage node has seen. Only heartbeats sent after the
call count. `commitNoOp` is unchanged: the restart rule takes it for proof that a majority holds every entry, which a full follower's heartbeat is not.

**Test.** `FullFollowerTest`.

**A leader that is elected in this state** never becomes ready, because the follower refuses its first entry, so clients still got 503. It now answers the read
if none of its unapplied records has data: an elected member holds every committed entry, so its head is then the latest one.
`successorThatHasAppliedEveryEntryConfirmsLeadership` fails without this. On three processes, clients connected within 0.5 s after the leader of a stream in `DISK_FULL` had been dead for 5 s.

**A follower that refused entries learned no commit index,** because the leader kept probing it and heartbeats carried that index only while streaming. As the next leader it then had unapplied
data. An independent model tester saw 503 in five of six failovers after the disks had filled under writes. Heartbeats to a full follower now carry the commit index up to its match index, with
Raft's usual check of that entry's term. `followerThatRefusesEntriesLearnsCommitIndex` fails without this.

**A follower with an empty or old disk does not confirm a deposed leader.** It answers no heartbeat before the restart rule allows it, and then has a term at least as high as the successor's, or a term gap.
`DeposedLeaderTest` shows both cases, and both fail if a restart keeps the disk's term. Metadata reads always commit a no-op entry.

**Still open.** A new leader with unapplied data cannot tell whether its predecessor committed it. A head without it could precede an answered checkpoint,
and a head with it could be lost. That happens if it has restarted, or if the predecessor failed just after an entry. Only a follower with room for all
that it lacks could settle it. Letting followers take that room from the reserve was rejected: it would use up the space that [`finish` and `abort`](../rules/bug-migration-end-waits-for-stall.md) need for a seal.
`FullFollowerTest.leaderThatIsElectedWithOnlyFullFollowerBecomesReady` is expected to fail.

**Cost.** None.
