# Compaction and partition copies

## Pages from replicas at different progress

A stored MOVE that spans a tablet's position counts operations twice. So no MOVE is stored: every index entry carries the
bucket's running checksum, and a page derives one MOVE from the difference. Resume data gives that checksum at any other
position.

A position alone cannot continue a download of old rows, because below the resume floor it looks like a long absence and
would get CLEAR at every page. The continuation therefore carries the tablet's checksum and the ID above which it still
needs REMOVEs: the lowest sweep progress of the replicas that served it. Trusting a reconnecting tablet whose position is
the ID of a live row was rejected on paper: one that had paused for over 30 days would keep deleted rows under a matching
checksum. An interrupted download of old rows restarts its bucket instead.

At first a page omitted only versions superseded below the horizon. In `workloads/churn.yaml` at 5% scale, new tablets then
downloaded 1.54 times their rows, against a limit of 1.2. The likely cause is the minute above the horizon, in which a
bucket gets about half its size in new versions. Downloads from position 0 and later pages now omit everything superseded
up to the checkpoint. That workload has not been run again since.

## Copies

Shipping SST files was rejected because a file mixes partitions. Since applying an operation reads nothing, the receiver
can follow the log for a partition that it does not have yet, and put the peer's snapshot in front of the appended tails.
The copy then never depends on log retention. The receiver pauses its feed for one round trip, so that the snapshot is not
behind it.

The first version deleted a replica as soon as the feed reported a purged position. That report can also mean that the
one member with the entries is unreachable, so a replica now waits until peers hold all its partitions.

## Evidence

- `BucketStoreModelTest` passed seeds 1 to 105 before the change to pages above, and its default 5 after it
  (`-Dstorage.seedCount`). Five injected defects each failed on seed 1: ignoring the continuation's REMOVE bound; taking
  it from an unfinished sweep; no floor check for a continuation; no refusal below compaction; applying operations that
  the peer's snapshot already had.
- `workloads/random-faults.yaml` for 240 s with a 2 s horizon and a 30 s resume window: 16 actions, 331,440 checkpoints,
  no violation. The machine was too busy for its latencies to count.
- `workloads/churn.yaml` with 5,000 tablets, growing from 3 to 9 nodes, destroying one and removing three more: no
  violation, no full download, no client failure. The shrinking took under 25 s with about 130 MB a node.
