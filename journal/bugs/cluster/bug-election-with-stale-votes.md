# A candidate could lead a term in which it had no votes

**Found by** a model that read Ratis 3.3.1 after two threads had written a term file at once in `StreamLogFaultTest`. No run has shown two leaders.

**Cause.** `LeaderElection` synchronizes on a wrapper instead of the server. Between its last check of the term and `changeToLeader`, the member can adopt a later
term and become a candidate again, for example while a slow write of the term file holds the lock for an election timeout. `changeToLeader` checks only the role, so
that term could have two leaders.

**Fix.** The transport records the term of each granted vote. Under the server lock, before Ratis appends the term's first entry, `RatisMember.checkElection`
requires a majority in the current term. Otherwise it aborts the change, and the supervisor restarts the member's Ratis server.

**Test.** `StaleElectionTest` makes the late call on a candidate. Without the fix, the candidate appended an entry in another leader's term.

**The concurrent write remains.** By reading the source, it does no other harm:

- A member that votes for itself and for another candidate has become a follower, which ends its own election.
- One rename fails, which fails one vote request or one round. Neither is fatal.
- The file can keep the older of the two values, or be empty after a crash. The restart rule trusts no disk, and treats both like a lost write.

**Cost.** None in an ordinary election.
