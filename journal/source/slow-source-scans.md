# Scans of a slow source

**Problem.** Four regional streams that cover half of the data shared one unfiltered scan of a source that returned 0.2 MB/s, and had not finished after 75 minutes. Their pages timed out.

**Reproduction.** The simulator with that limit and 330 MB, five nodes, and three regional streams that start 2 and 5 s apart. Each row is one run of about 90 s.

| Build | Bytes scanned by the stream that started last | Stalled |
|---|---|---|
| Before | 0 | From the 30th second to the end |
| Fewer concurrent reads, and no filter after a slow read | 0 | The same |
| Measurements are also discarded between scans | 9.1 MB | Twice, for up to 45 s |
| Each read is at most twice the last, and only a read of full size carries an unindexed filter | 15.8 MB, at 0.17 MB/s | Once, at that stream's start, with three timeouts |

**Causes.**

- A worker kept the page size of an earlier scan, or derived 4 MB from one fast read of 64 documents. Ten such reads are 200 s of this source, and the timeout is 4 s. The source still works through reads that have timed out.
- A filter without an index made one read examine a whole range. I first judged the source's speed by latencies, but a throttled source answers some reads at once and delays their successors.
  Whether the reads have *reached* their full size is a steadier signal, and needs no threshold of its own.

**Filters.** Streams with different filters used to send none. They now send the union, with the values of each field merged into one `$in`. MongoDB serves that from an index on the field and `_id`,
and `RulesSourceIT` shows that it then examines only what it returns. A worker asks for the indexes, because only an indexed filter spares a slow source anything. The simulator has no such index, and
charges every examined document, so there the streams still need one pass over all the data.

**Cost.** A scan's first 4,000 documents of each range take about six chunks instead of two or three. That was not timed.

**Not built.** Bounding an unindexed filter with a query that skips to the page's last key. It would double the cost on a source that cannot answer from its index alone.
