# The restart rule

## Problem

Raft assumes that a disk remembers its votes and acknowledgements. A member that returns empty or restored can elect a lagging
member, and acknowledged entries are lost. Ratis also refuses to open a torn log, and its appenders never lower a follower's
match index, so such a member stays stuck under a live leader.

## Options

| Option | Verdict |
|---|---|
| A new Raft ID at each start | Two configuration changes per group and restart, and no way back from a full outage |
| Start Ratis at once and filter its messages | A sole voter elects itself without a message; a torn log does not open |
| **Inspect the files, ask the others, then start Ratis** | Chosen |

The member replaces what it may have forgotten with two bounds. The highest reported term is written to Ratis's metadata file with
a vote for itself. The best reported last entry becomes a floor for votes, enforced in the transport. A floor instead of "catch
up first" lets two empty members elect the third. Founding needs no flag on disk: it is the case in which all founders are empty.

Each group has its own Ratis server, so installing a snapshot and discarding a diverged log are both: stop, change files, start.

## Evidence

`RestartModel` is a small Raft with delayed and lost messages that calls the production `RestartRule`; the steps around the rule
are the model's own, and it has no membership changes. With 20,000 seeds of 1,500 steps per scenario (`-Drestart.seeds`), for 3
and 5 members:

- No loss, and progress afterwards, with a minority of old or empty disks and the bare-majority case disabled.
- The same with intact disks and bare majorities.
- With any number of bad disks, no loss unless a member had resumed unverified or founded the group.
- Without the rule, the model loses entries.

`RandomFaultTest` passed 100 random faults on real files and sockets (`-Draft.faults=100`, one seed).

## What broke drafts

- The floor can be an uncommitted entry whose only holder then fails, so nobody can be elected. The model stalled at seed 81
  until it also had the product's remedy: a leaderless member repeats the comparison and may lower its floor.
- An old majority could reuse the term of the absent member, giving two entries with one ID. An unverified resume skips at least
  65,536 terms, so the returning member sees the conflict.
- A wiped sole founder knows no other node. It waits 600 ms for contact. If it does found a second group, a random lineage number
  keeps the two apart. Its indexes then blocked the real majority as a false witness; they are now ignored.
- A member that replays the start of a grown group's log is briefly the sole voter and can elect itself. It is silenced and emptied.
- Ratis ignores votes from empty logs, and refuses votes on a member that holds only a joint configuration. Either could leave a
  group without a quorum forever; `InboundHandler` handles both.

## Serving without a new checkpoint

An unverified stream accepted connections only after its next checkpoint, which a re-snapshot delays for hours. With at most a minority
of bad disks, a lost entry is still on some member, beyond the last entry that the group kept before its term gap. So each member stores
the gaps that it applies and where its log ended before it followed one, and the leader compares them once all have returned.

- Comparing the logs at that time fails: the returning member has already truncated its suffix.
- Watching for truncations fails when the member gets a snapshot instead.
- Evidence in memory fails when all members restart afterwards, with equal logs.

The proof is used only when no checkpoint can be published, because a checkpoint also covers a restore of all disks. A leader that
crashed with an unreplicated entry, just before a bare majority resumed, looks like a loss; clients with data then still wait.

## Known limits

- Witnesses compare indexes, not terms, so a longer uncommitted suffix can hide a loss. The unverified flag is still set.
- A start reads the retained log twice, once to verify and once in Ratis.
