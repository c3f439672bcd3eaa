# Storage layout

## Problem

Peak load is about 256,000 operation copies a second over millions of small buckets. A bucket gets an operation every
25 s or so, so batching by bucket gains nothing. Plain RocksDB puts alone were estimated at 7 cores, before checksums,
compaction or resume data.

## What all variants share

- No read on the write path. A bucket's index grows through a concatenating merge, and its checksum is summed from a short
  tail. One operation in 128, chosen by hash, checks the tail's length, so there is no counter per bucket.
- Payloads are apart from the index. Compaction reads about 36 bytes per operation and no payload.
- Compaction walks the bucket heads at a pace proportional to writes. It has no queue and nothing to recover.

## Method

`LayoutBenchmark`, in the storage module's tests, plays one stream on one node: 40 rows a bucket, rows of 1.1 KB that LZ4
shrinks 1.55 times, Zipf skew over buckets and rows, 10% removals, and flushes and horizon in the proportions of peak
load. It ends by downloading every bucket and checking the rows' sizes.

```sh
java -Xmx1g -XX:+UseSerialGC -cp TEST_CLASSPATH io.sentinelsync.storage.engine.LayoutBenchmark NEW_DIRECTORY 1000000 3000000
```

Properties: `plainPuts`, `unpacked`, `hotPercent`, `rowsPerBucket`, `medianRowBytes`. CPU is that of the whole process,
with about 1 µs for the generator. The machine had a load average of 25 to 200 on 32 cores, so compare within a table,
whose rows ran at the same time. Each figure is one run unless stated. All data fitted the page cache.

## One entry per payload (commit 866e8d4), 1 million rows

| Payload family | µs/operation | Bytes written/operation | Disk/live rows, mean and maximum |
|---|---|---|---|
| Leveled, LZ4 | 46.7 | 4,352 | 1.19, 1.30 |
| Leveled, LZ4 in the last level only | 42.8 | 5,935 | 1.27, 1.43 |
| Universal, LZ4 | 35.3 | 2,993 | 1.36, 1.65 |
| Universal, LZ4 in the last level only | 35.8 | 4,142 | 1.52, 1.83 |
| A blob per payload, LZ4 | 35.5 | 1,925 | 1.87, 2.33 |
| A blob per payload, uncompressed | 33.6 | 2,486 | 2.61, 3.02 |

Only leveled compaction stayed under 1.5 times the live rows. A 1 KB blob compresses poorly, and RocksDB's collection by
age, with a cutoff of 0.1, fell behind. Skip list insertion, three times per operation, was the largest item in the
profile of the writing thread. zstd was not run.

## Packs, 2 million rows

Payloads from the feed go into 8 KB packs in log order, stored as blobs, and our own collector rewrites the ranges with
the most garbage. Snapshot and copied rows, which are mostly cold, keep one entry each, adjacent by bucket.

| Layout | µs/operation | Bytes written/operation | Disk/live rows | Download, µs/row |
|---|---|---|---|---|
| One entry per payload, leveled | 63.2 | 6,016 | 1.05, 1.12 | 13 |
| One entry per payload, universal with 40% extra space | 50.7 | 3,901 | 1.16, 1.32 | 12 |
| **Packs** | **37.6** | 2,430 | 1.20, 1.36 | 37 |

Packs were chosen: writes outnumber downloaded rows, and their cost grows least with the data. The price is a random read
and a decompression for each packed row of a download or a partition copy. I had predicted 21 µs; I had overlooked that
this RocksDB build computes blob checksums in software, and underestimated every per-byte cost.

## Tuning, 1 million rows

| Change | µs/operation | Disk/live rows |
|---|---|---|
| Plain puts, with no index or compaction, for reference | 31.7 | Unbounded |
| Packs, as shipped | 33.5 (33.2 in a later run) | 1.25, 1.45 |
| Sweep a small bucket after two thirds of its size, at most 32 operations, instead of a half and 16 | 32.6 | 1.36, 1.54 |
| Flush every 45 s instead of 15 s | 32.3 | 1.27, 1.45 |
| Garbage budget of 35% instead of 25% | 30.8 | 1.41, 1.50 |
| As shipped, with 90% of the buckets cold (in the later run) | 21.3 | 1.05, 1.10 |

None of the three changes was worth its disk or replay time. The whole engine costs about what plain puts do: 8.5 cores
at peak if every row is hot, and 5.5 with mostly cold data, whose size gives the garbage more time to accumulate.

Other figures for the shipped layout:

- Snapshot: 73,000 rows/s (80 MB/s) from one thread on the overloaded machine, at 23 µs a row, 10 µs of them in that
  thread. That puts one stream on one node near 110 MB/s at best.
- A checksum: 15 to 33 µs. Resume data: 13 to 15 bytes per operation.
- One bucket of 5 million rows of 170 bytes, with a 400 MB heap: 12 µs per operation, 3 µs per checksum, disk at most 1.48
  and download 1.09 times the live rows. Its first sweep took about 14 s of CPU, because it holds 200,000 rows at a time.

## Not tried

The profile is now flat. Per operation, roughly: LZ4 4 µs, the rest of flushing 6, collection 6, bucket compaction 6,
applying 6, LSM compaction 3 to 5.

- Our own hardware checksum in packs, with RocksDB's off for reads: about 1.4 µs per operation and 5 µs per downloaded row.
- Packs in plain files, which skips the write batch and the memtable but needs an fsync before every RocksDB flush.
- Sorting and ingesting snapshot rows as SST files, to lift the one-thread limit on snapshots.
- Smaller packs, or moving old survivors into the bucket-ordered family, for downloads from a cold disk.
- Another allocator: glibc's malloc was about 5% of the samples.
