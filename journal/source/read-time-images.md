# Excluding early answers from read-time images

## Problem

If the source looks up an event's document at read time, the event of bump `k` carries the document of bump `k + d`. A change of `d` breaks the run of
counters. A constant `d > 0` does not, and a stream then publishes counter `k + d` without the writes since bump `k`. Release 0.3.0 required eight successors of
a spool, and nothing of a stream's own cursor. A cursor that delivers each sentinel event only after the next bump keeps `d = 1`: with it, 72 of 100 seeds of
`ReadTimeImageTest` without spools published a checkpoint that lacked an earlier write. No seed with spools failed.

The events alone cannot show `d`. A cursor with write-time images that starts at bump `k + 1`, and one with read-time images that starts at bump `k` and stays one bump behind,
deliver the same sentinel documents. A stream's own barriers do not help, because their nonces are in those documents.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `updateDescription`, or a bump as a replacement | Azure has never been seen to deliver the first, and reports a replacement as an update |
| Probe the source once, with two writes of another document | Says nothing about a cursor that opens later |
| The writer follows a bump with a marker document whose key names the bump | Sound whenever the lookup happens, but it is a new format in the source and a second write, and a resumed cursor could trust nothing before the end of its backlog |
| **Read the sentinel before the fetch, and trust an event whose counter is lower** | Chosen. A lookup during the fetch returns at least the counter that was read, so that event has `d = 0`, and so has each successor |

The proof assumes that an image is either as of the write, or as of a moment in the fetch that returns it. That is how `updateLookup` works. A source that looked documents up
earlier, in a background process that feeds its change log, would need the marker.

The first version waited for a well-formed sentinel before every first fetch. `ResnapshotIT` then failed: while the repair of a deleted sentinel was blocked, a stream
could not reach the event of the deletion, and stalled instead of re-snapshotting. A resumed cursor now fetches at once if the sentinel is missing or malformed.

## Costs

A cursor that opens at the present waits for two bumps before its first fetch, and a resumed one for one bump unless it has a backlog. That time was not measured.
A source that always delivers read-time images now gets no checkpoints at all; before, it re-snapshotted whenever two bumps came close together.
