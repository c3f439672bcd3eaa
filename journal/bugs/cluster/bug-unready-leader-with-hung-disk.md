# A leader whose disk hung before its first commit never handed over

**Found by** an independent model tester. A follower whose log syncs hung won an election. The stream confirmed nothing for as long as the disk hung,
although two healthy members ran.

**Cause.** The watchdog asked for a transfer, but a transfer needs a ready leader, and a leader is ready only after its own disk has synced its first
entry. The failure was ignored, and the leader's heartbeats prevented another election. Ratis refuses a transfer in the same way while a
configuration is uncommitted.

**Fix.** If a follower that can take over has synced that entry and the leader has not, a hand-over steps down, and the member does not campaign for 2 s.
The same holds if the first entry is committed and the leader has not applied it.
Stepping down whenever the leader is not ready was tried first. It disturbed the founding of a cluster on a busy machine, where the watchdog also
fires because the nodes do not know each other yet.

**Test.** `ElectionTest.leaderWhoseFirstEntryIsNeverSyncedStepsDown` and `leaderThatIsNotReadyStepsDownAtHandOver`. Commit 69e633b7 had removed the second test
and the behavior that it checks; it is restored unchanged.

**Cost.** Such a hand-over takes an election timeout instead of one round trip.
