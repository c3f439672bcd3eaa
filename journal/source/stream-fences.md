# Fences: bounding a stream without reading its log

## Problem

Four decisions needed an upper bound on a stream's checkpoints while its log could not give one: bypassing the stream in a migration,
deleting its rule set, sealing a log that may have lost a suffix, and dropping a lost log. Each used a present value instead: a new
barrier, the readable heads, or the sentinel. A restore of the source lowers all three.

`LostSuffixIT` reproduces the bypass on three nodes. A client held checkpoint 68222976, and its next answer was 8257536.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Wait for the stream's head | Safe for connects, but a broken stream that is kept for a rollback stops all users again after one restart |
| Bypass only above a head that a majority confirms | The stream's backlog can still hold discarded checkpoints above the answer, which it publishes later |
| A new epoch | Exact, but every rule set re-snapshots after a delay of 500 ms |
| Share the writers' last counters | The writer that knew the highest one can be among the stopped nodes |
| Each stream of a migration reserves a few thousand counters at a time | Puts the metadata on the path of every confirmation, within seconds |
| Raise the counter itself above the ceiling | Spools, segments and the check for gaps all rely on consecutive counters |
| **A fence at the epoch's ceiling, and an offset that only checkpoint IDs include** | Chosen |

The ceiling already bounds every counter that was issued, in any history of the source. So no writer needs a current lower bound,
and the standby's stale one no longer matters here.

The fence is a field of the epoch record. A stream must read that record to accept a counter above the old ceiling, so it cannot pass
its fence unknowingly, and a healthy stream reads no metadata for it.

## What broke drafts

- Moving the IDs alone bounds nothing: the bypassed stream can be alive, follow them, and be ahead again at the next restore.
- A stream that lifts its fence can still have discarded events in its backlog. It therefore waits for a barrier that it issues after the lift.
- A stream that lags by more than 500 ms is fenced again after each lift. The first version lifted each new fence at once, which replaced
  the barrier that it awaited, so the stream never published. `FenceTrackerTest` found this. It now lifts a fence only when it reaches it.
- One old disk can cost the metadata its fence while the sentinel keeps the offset. The repair would then have started below IDs that clients hold, so it adopts the offset.
- The seal of an incomplete log first reused the fence of an earlier bypass as its floor, which failed `DeploymentIT`. It now sets a new one, which also holds if the same outage has cost the metadata a lift.
- A new rule set's floor is a fence that the writer may not have passed yet. Its first barrier would then look like a restore, so a barrier
  below a fence is compared only with the stream's own counter.

## Costs

The first bypass takes two metadata updates and two more bumps. Each later request of the affected users takes one linearizable read of
the metadata, concurrently with its bump, so a bypass needs a metadata quorum. A fence skips up to 2^28 counters, as a repair does, and
shares the repairs' limit of one a second above the clock. None of these costs was measured.

`UnroutedStreamTest` changed with the design: the first bypass is answered by the second bump, not the first.

## A log that resumes without one member

A log that resumed unverified went back together with a source that was restored to the same moment: in `LostSuffixIT`, checkpoint 67764224 fell to 4390912.
The metadata's ceiling is the evidence that survives, because it was stored before any of the lost counters was issued. So the leader fences its own stream,
unless all members show that the log is complete. A fence at every unverified start was rejected: if all disks are old, the lost history would be 2^28 counters ahead for each restart in it.

One case remains, because the metadata can lose its end in the same way. The running nodes A and B cannot distinguish these executions:

1. All nodes stop at time T. A and B start again, and C stays down.
2. A stops at T. B and C repair the sentinel any number of times, each of which starts a higher range, and publish checkpoints. They stop. B's disk and the source return to T. A and B start, and C stays down.

In both, A, B and the source have the same state, and the request of a client that has cleared its data is the same. Any ID that they choose without C
can be below the second execution's checkpoints. Waiting for C would stop every stream in the first execution, although two of three nodes are intact. A fence at the
clock's counter would cover the second if the clocks are right, and release 0.5.0 [sets one](../bugs/cluster/bug-old-disks-lower-checkpoints.md).

## Clients without data

They used to start at an unverified head. With one member behind, one old disk and one member down, that head precedes a confirmed edit,
and nothing reachable shows it: in `LostSuffixIT`, checkpoint 1245184 fell to 983040. A client that has cleared its data looks like a new one, so both now wait. `RecoveryIT` had asserted the
unsafe behavior for a stream that re-snapshots; its empty client is now served once the third member has returned.
