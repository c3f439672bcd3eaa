# Streams searched a large segment from its start for each block

- **Found by** a model, in the profile of a [restart at the peak](../../measurements/release-0.7-at-scale.md).
- **Symptom.** After an outage of all nodes, streams read their backlog at 0.6 to 1.5 times the write rate. One spool spent 54% of its threads' CPU time on opening its file and reading summaries, on the busiest machine.
- **Cause.** A segment normally ends at 16 MiB, but only at a bump, so the outage's events form one segment of about 500 MB. A search began at the block that was found last, or else at the file's start.
  With several streams at different offsets, that was the start for many of their blocks, and the cost grew with the square of the outage.
- **Fix.** `SegmentFile` keeps one block's summary for each 2 MiB that a search has passed. A start position for each stream would need no memory, but streams that overtake each other would lose theirs.
- **Test.** `SegmentSearchTest.boundsReadsOfEachSearchWhileStreamsAreAtDifferentOffsets` failed without the fix.
