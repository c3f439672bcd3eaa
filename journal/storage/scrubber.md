# The scrubber

## The problem

A change without an event left rows stale until an operator ran `verify` or `stream resnapshot`. No observation of the change stream can detect an omitted event, a restore of the data
without the sentinel, or [some reversed renames](../bugs/source/bug-undetected-reversed-renames.md).

## Options

Only the chosen ones were built. The figures of the others are arithmetic, for a billion documents of 2 kB and twelve streams.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads the source? | The coordinator, once for all streams: 1,653 documents and 3.3 MB a second | Each shard's leader, as a background scan. It would read up to twelve times as much, or need the scan workers to align twelve weekly schedules. A pending range also [delays a change of rules](../bugs/rules/bug-change-in-place-waits-for-scan.md) |
| What is the stored side? | The leaders' document indexes, which are in the source's key order | Storage, which `verify` reads. It is ordered by bucket, so a key range has no place in it. The scrubber therefore does not check storage against the index |
| How are concurrent writes excluded? | A first comparison that waits for nothing. `SourceComparison` then repeats only a range with suspected rows | `SourceComparison` for every range. It follows the stream's whole log and waits for four bumps, so the coordinator would receive every operation of every stream |
| How is a pass paced? | By the share of documents read, with a limited rate for catching up | A fixed delay for each read. A queue whose inserts exceed that rate would keep the pass at its end forever |
| How often is a collection repaired? | Once per stream and pass | At each difference. One that a rescan does not remove would stop confirmations at every range |

## Cost

`bench --workload workloads/peak.yaml --scale 0.005 --cold-data 0.02 --nodes 3 --warmup 20 --duration 110`, without `snapshot_read_mb_s`, ran on eight cores of a shared machine with a load average of 34 to 68.
It has twelve streams and 300,000 documents. `source.scrub_interval=183s` gives the document rate of a weekly pass over a billion. Nothing ran at that size, where the index pages come from disk.

| | Scrubber on, two runs | Off, one run |
|---|---|---|
| Documents a second, on schedule | 1,690 | 0 |
| The scrubber's thread at that rate | 0.034 and 0.035 cores | 0 |
| All three nodes, mean | 1.95 and 1.93 cores | 1.87 cores |
| Median confirmation of 135 | 44 and 35 ms | 44 ms |
| Re-snapshots | 0 | 0 |

The latencies are within that machine's noise, and every run missed the workload's limits. A read has about 1 MiB, so that rate takes 3.2 reads a second. Each is three commands: the sentinel, the collection's identity and the documents.
Each read is followed by one index page from every shard that reads the collection.

## What failed

- **Reads of a fixed 2,000 documents** never completed on a source that was limited to 0.2 MB/s, so the pass skipped the collection. `ScrubReadSize` now adapts them.
- **The second read named the stream in its comment.** The benchmark reported eight hidden snapshots. Both reads now have their own ID.

## Tests

`ScrubberTest` interleaves writes, lagging shards and outdated reads with every call. It failed without each of five rules: the source read is current (5 of 20 seeds), the index is current (4), a checkpoint follows the reads (12),
rows with an operation are excluded (20), and no re-snapshot has started (its own case). `ScrubberIT` omits an event with the simulator's `OmitEvents`, after killing the coordinator, and waits for the row in the Node.js SDK.
