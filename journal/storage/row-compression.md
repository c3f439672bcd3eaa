# Compressing each row once

## Problem

A row was plain JSON from its evaluation to the client. LZ4 ran on it for each Raft follower, each feed and each storage flush, and
zstd in each compaction of a snapshot. At the peak, LZ4 on RPC frames took 2.3 cores and in flushes about 1.2, and the log wrote every byte
uncompressed three times.

## Design

The leader or the scan worker compresses a row with Zstandard, and only a gateway or `verify` decompresses it. [Replication](../../service/stream/README.md#row-compression)
has the behaviour. The decisions:

| Question | Choice | Reason |
|---|---|---|
| Where dictionaries live | The metadata | The first plan was a row in an internal bucket, which was not built. Every read would then depend on that bucket's partition, workers and the leader would need a protocol to agree on a dictionary, and `verify` would have to skip it. Every node already has the metadata, and its update is an atomic put-if-absent |
| The price of that choice | A rebuild | The metadata can be restored to an earlier state than a log. A reader that the quorum cannot give a dictionary marks the stream as lost. Exports omit dictionaries, because they hold fragments of rows |
| How a reader tells the forms apart | A first byte that UTF-8 never has | No log, feed or storage format changes, and old rows need no migration |
| When a worker compresses | When the leader fetches the rows | A re-snapshot fetches few of the rows that it evaluates. Compressing all of them would cost about 7 cores at 700 MB/s, by the first snapshot's cost per byte |
| What limits count | Plain bytes in gateways and pages | A row of 15 MB can compress to under 1 KB, so a page of 384 KiB could otherwise expand to gigabytes |
| Retraining | None | A table whose rows change shape loses at most the dictionary's gain, until its next stream |

Size with the header, and thread CPU time, for 20,000 rows of about 1 KB made of the simulator's two kinds of padding:

| Dictionary, level | Text: size | µs to compress / decompress | JSON: size | µs |
|---|---|---|---|---|
| None, 1 | 0.57 | 9.3 / 3.0 | 0.45 | 9.8 / 3.4 |
| 2 KiB, 1 | 0.47 | 6.8 / 2.4 | 0.23 | 4.8 / 1.5 |
| **4 KiB, 1** | 0.47 | 6.8 / 2.5 | 0.22 | 5.0 / 1.7 |
| 16 KiB, 1 | 0.46 | 6.1 / 2.1 | 0.22 | 5.3 / 1.8 |
| 4 KiB, -1 | 0.63 | 6.2 / 1.5 | 0.27 | 4.5 / 1.3 |
| 4 KiB, 3 | 0.47 | 9.6 / 2.6 | 0.21 | 5.4 / 1.5 |

Training on 128 KiB takes about 25 ms. In the service a row took 11 to 18 µs, probably because of cold caches and shared cores.

## Measurements

Three service nodes of 8 cores, on virtual machines with a tunnelled network, with TLS, 40 s after a warm-up of 25 s. Each line is one run, and each pair
ran back to back. The source's write p99 was 53 to 189 ms, and the speed of unchanged code varied by up to a fifth between runs, so the cores are weak evidence and the
bytes are strong. The bytes between nodes fell by 0 to 20%, not by half as estimated for JSON, because LZ4 on large frames had already
removed much of the repetition. A larger cluster, whose storage feeds cross the network, was not measured.

| Workload, base | Rows | Cores | Own share p50 / p99, ms | `evaluation` p50 / p99 | Per source byte: between nodes | Written | Allocated |
|---|---|---|---|---|---|---|---|
| `full-writes`, d74bd1d | Plain | 5.59 | 38 / 112 | 4.6 / 25 | 2.51 | 10.7 | 32.3 |
| | Compressed, and `new-packs` without LZ4 | 5.94 | 36 / 88 | 10.2 / 25 | 2.00 | 7.4 | 28.1 |
| `full-writes`, 9b91187 | Plain | 6.34 | 38 / 102 | 2.9 / 14 | 2.77 | 12.0 | 31.1 |
| | Compressed | 5.86 | 36 / 97 | 2.6 / 10 | 2.43 | 9.6 | 26.2 |
| `full-writes-json`, 00fb5d1 | Plain | 5.23 | 58 / 313 | 5.0 / 34 | 1.19 | 9.4 | 36.3 |
| The same, 345cf45 | Compressed | 5.06 | 47 / 123 | 7.1 / 17 | 1.08 | 5.0 | 25.7 |
| `full-writes-json`, 9b91187 | Plain | 5.98 | 38 / 211 | 2.4 / 10 | 1.50 | 11.5 | 28.9 |
| | Compressed | 5.20 | 22 / 63 | 2.2 / 8 | 1.49 | 8.1 | 24.8 |

Compression at first doubled the median of `evaluation`, because one thread evaluated each batch below 512 KiB. The later base evaluates slices of 64 KiB in parallel, and there
the stage is no longer than with plain rows. In the profiles of that pair, compression took 0.51 cores and decompression 0.07. LZ4 on frames fell from 0.42 to 0.13 cores, and
RocksDB from 1.39 to 0.96. A node's storage fell from 1,513 to 1,163 MB with text, and from 1,032 to 685 MB with JSON.

The first compressed JSON run reported one `no_silent_resnapshot` violation: the simulator's count of scanned bytes rose 75 s after the snapshot. A run of 00fb5d1, which has no
compression, reported the same at the peak. These runs did not find the cause.

A first snapshot of 4.0 GB of text took 45.2 s (89 MB/s) with plain rows and 40.9 s (99 MB/s) with compressed ones, one run each. The three nodes used 12.1 and 9.9 cores: workers
spent 1.2 more, and RocksDB 2.7 less. A node's files just after it were 2.4 to 3.6 GB, and 2.0 to 2.3 GB.

## The remaining compression, which stays

The guess was that LZ4 and zstd further down would now be waste worth removing. They skip compressed bytes so quickly that little was left, and they still shrink keys, short rows and
the rows of earlier releases.

| Tried | Result |
|---|---|
| No LZ4 in `new-packs` | 0.03 cores less in the profile |
| No LZ4 on a snapshot's log entries | About 0.1 cores less of 9.9; the snapshot took 41.3 s against 40.9 |
| That, and no compression in `payloads` | 0.6 cores less in the codecs and 1% more disk; 33.5 s, in one run in which unchanged code was also an eighth faster. Plain rows of earlier releases would double in size at their next compaction |
| LZ4 in `payloads`, with zstd only for the oldest run | 0.2 cores less in the codecs, but 36.7 and 34.4 s against 35.0 and 32.4 s |

RPC frames need no new rule: a method whose frames shrink by less than a quarter already skips LZ4 for fifteen frames in sixteen.
