# The speed of `verify`

On [2 TB](../measurements/release-0.6-at-scale.md), `verify` compared 15,000 rows a second, which is 19 hours for a billion before it reads the source.

**Bottleneck.** Each page of 2,048 rows asked for the stream's latest checkpoint. Under writes, a storage node has that only after its next batch of the log, 120 ms or more later, and one page ran at a time.
That gives 15,000 rows a second on any hardware, and on one machine the copies took 85% of a run.

**Changes.** Pages share a checkpoint for 5 s. Partitions are compared on half of the node's cores, at most eight. The same threads evaluate the source's documents while the cursor reads the next batch, and the temporary database gets batches.

Three nodes of eight cores each and MongoDB 7.0 had 1.5 million documents of 480 bytes, and one client confirmed edits in a loop. The machine's load was 60 to 165 on 32 cores, so the times are noisy and too long. The versions did not alternate strictly.

| Phase | Before, three runs | After, six runs |
|---|---|---|
| The source | 15 to 18 s | 6 to 14 s |
| The copies | 107 to 151 s | 12 to 33 s |
| Matching | 5 to 8 s | 5 to 11 s |
| All | 128 to 177 s | 23 to 56 s |
| Confirmation p99 meanwhile | 49 to 152 ms | 81 to 195 ms |

With one checkpoint for each partition instead of a shared one, the copies took 19 to 40 s, so that last step's gain is within the noise. The others were not measured separately.

**What remains.** A row costs about 8 µs of CPU time on each copy, mostly to decompress and hash it, and about 20 µs on the node that runs the command. At these rates a billion rows take 4 to 10 hours; nothing larger was run.
A collection has one cursor, because `verify` must not share a snapshot's key ranges, and matching has one thread. Comparing digests of pages on their owners would remove two thirds of the pages that the node decodes.
