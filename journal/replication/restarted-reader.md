# A restarted reader, and its stand-in

## Problem

At the peak, a reader whose node had been down for about 80 s lagged for another 120 s. When the other reader's node was restarted meanwhile, confirmations stopped for 17 to 39 s, although the third spool had a cursor that was nearly current.

- **The reader read events that nobody needed.** It skipped ahead only if its spool held every event from its own position to the head. A spool copies only from the streams' committed positions on, so the copy never reached back to the reader,
  which read the whole outage from the source at little more than the write rate.
- **The stand-in left first.** Once it lagged by 2 s, any two live readers replaced it, even when they were a minute behind.

## Changes

A reader now skips to the end of a copy that has no gap from the lowest committed position on. The earlier events are those that the spool would delete anyway. A stream that has not reported its position counts as needing everything, as it does for a purge.
A position above every peer's counter, as after a restore from backup, allows no skip.

A lagging stand-in now stays while both readers are at least 2 s further behind. We did not keep it whenever it is ahead at all: on a slow source all cursors lag about equally, and a third makes that worse.

## Results

Both are from the simulation, in `IngestLivenessTest`, with three seeds before the change and ten after it. Neither was timed on real processes.

| Case | Before | After |
|---|---|---|
| The lag of a restarted reader whose cursor delivers nothing, 11 s after its start | 9.9 s, growing | Under 5 s |
| A stand-in that is 6 s behind, while both readers are 12 s behind | Its cursor is closed | It keeps its cursor, and closes it once they have caught up |

The cost is that a skipping spool lacks up to 30 s of committed events that it would have kept before.
