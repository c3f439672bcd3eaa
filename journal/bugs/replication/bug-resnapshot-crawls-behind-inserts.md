# A re-snapshot under the peak's writes crawled through its last range

- **Found by** a run at the peak. Twelve streams reached 99% after 190 s. Ten had not ended after 320 s, 110 s after the last write, and each advanced by about 3 MB/s.
- **Symptom.** The workers logged 1,900 times that the query for a last key had exceeded 1 s.
- **Cause.** A collection's split is cached for hours while its size stays the same, so the last range held every ascending key since the first snapshot. A stream asked for that range's last key only once
  the estimate had run out, and the simulator sorts the range to find it. Each failed attempt is one stream's own, and takes 1 s. We infer from the code that the others waited for it at their shared read.
  So the range was read on one channel, at about a chunk a second.
- **Fix.** A split ends with a range from its highest sampled key, whose estimate is 0, so its tail is read first. If the source names no last key, the read starts at the highest key of a new sample,
  which leaves a short range for the next attempt. The bounded rest [moves to further channels](../../replication/range-moves.md).
- **Failed attempt.** Asking for the last key of the ordinary last range at once made four streams read 3.2 times a collection of six ranges, because each query examined a sixth of it and most timed out. With the short range it is 1.07 times.
- **Tests.** `CollectionSplitterTest`, and `ScanTailTest` with a source that names no last key for over three documents.
- **Cost.** One more sample for each split, and a query and a short read for each stream and split collection. A range without an estimate does not count in the reported progress.
