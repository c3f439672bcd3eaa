# Replication protocol and its simulation

## Decisions

**One pure class for the leader.** `StreamProtocol` takes events and the time and calls an effects interface. The fetch
thread calls it under a lock instead of through a queue, so a live batch has no thread hand-off before the append.

**Chunk reads start only at a sentinel event.** A chunk must ignore keys touched since its low watermark. One global map of
recent keys would have allowed reads to start at any time, but at 30,000 changes/s a slow read would overflow it every
time. Starting at a sentinel event lets each chunk remember only the keys of its own range.

**New collections are verified, not assumed.** A source that reports no renames makes "created by an insert" and "renamed
into place" look the same. Re-snapshotting for both would make every first insert a visible incident, and ignoring both
would lose documents. The stream scans the collection with the snapshot code while it keeps publishing, and re-snapshots
only if the scan finds a difference.

**Keepalive.** The position holds the token of the sentinel event before last, so one barrier a second leaves the logged
token up to 2 s old. The stream instead asks for barriers until it has a recent token: two in a row on an idle source, none
when other bumps pass by.

**A write always gives a PUT**, even when the row's hash is unchanged. Skipping would save bandwidth for writes to columns
that no rule selects, but would let a 64-bit hash decide whether a live change is delivered. Only scans compare hashes,
per row.

**Log retention.** Purging past every storage node beyond the size cap could drop all three copies of a partition at once,
for example during a fast snapshot. At most two nodes that have not been declared failed are dropped, scans pause while
several live nodes lag, and otherwise the log grows to the disk quota and the stream stalls.

## What the simulation found

The first 200 seeds passed. Of the first 40,000, eight failed.

| Seeds | Cause | Change |
|---|---|---|
| 2 | A chunk saw writes ahead of the cursor, a restore from backup undid them, and the stream's position stayed valid, so the chunk was merged | Reads in progress and held chunks are discarded whenever a cursor opens |
| 3 | A document was written, its collection was dropped and created again without events, and then the snapshot listed the collections. The chunk's low watermark preceded the write, so the key counted as touched and stayed | Reads wait for a barrier requested after the listing |
| 3 | After the counter was lowered, two sentinel writes had one counter and the checker chose the wrong one | The checker keeps every write that fits |

Of 60,000 seeds after these changes, one failed (seed 28320 at 7ae7bf2). An open cursor silently omitted three sentinel writes
and the data between them, and then the counter was overwritten with exactly the value that the stream expected next. No
consumer of the counter can see that; the writer's next bump notices the decrease and causes a re-snapshot, but one wrong
checkpoint comes first. Every bump now also decrements a second field, `complement`, which exposes any overwrite of the
counter in the event that makes it. What remains undetectable is such an omission followed by a restore of exactly the first
omitted sentinel document; no supported source is known to omit events from a cursor that has already delivered some.

## Mutations of the production code

Besides the five defects that the tests introduce, nine checks were removed from the protocol one at a time. Six were caught
at once. The three survivors each led to a stronger test, and the first two are now caught as well:

- Merging a chunk without its barrier gave right checkpoints but versions out of order. The checker now follows each row's
  version during snapshots too.
- The seeds that had found the second defect above no longer reproduced it, because the fix shifted the random draws. Fixed
  seeds are poor regression tests; both defects have scripted interleavings instead.
- Publishing a checkpoint below the last operation ID was hidden because later sentinel events arrived in the same batch.
  `SequencerTest` now asserts that decision directly.
