# Refilling an empty node

## Problem

A node copied each stream from one peer, a chunk at a time, at a fixed 50 MB/s. A node of 1.3 TB took 7 hours.

## Design

| Change | Reason |
|---|---|
| Concurrent sessions with all peers, each of which requests its next chunk while it writes | One flow between these machines carries about 65 MB/s |
| Sorted payloads go into files that RocksDB ingests | They skip the write lock and the memtable, and are compressed on the session's thread |
| Both ends adapt their rate to the delay of confirmations | No fixed rate suits every network |

The requests are those of 0.1.0, so a mixed cluster repairs too. The changes were measured only together.

## Result

Five machines of 8 cores, `peak-one-rule-set.yaml` at scale 0.05 with 4% of the cold data. One node was killed, emptied and restarted
under load. Eight bare TCP flows into it carried 313 MB/s. Each row is one run, with no violation.

| Session size | Seconds for 3.3 to 3.5 GB of disk | Network, mean and best 2 s | Confirmation p99 before, during, after |
|---|---|---|---|
| 256 MB | 51 | 106 and 222 MB/s | 51, 208, 45 ms |
| **64 MB** | 41 | 135 and 215 MB/s | 49, 55, 40 ms |

With large sessions the last 22 s waited for two slow peers. The second run also had a newer build and a lower bound on what counts as a high delay,
so the better p99 has no proven cause. Its p99 rests on 584 samples.

The second run copied 187 MB/s before compression, where the old limit was 50. That is 43% of the network, and 69% at best, against a target of 70%.
The receiver used 3.7 of 8 cores, with a cold JIT. Whether the senders' threads or their rate limits were the bottleneck was not determined.

## Not tried

Senders could build the files. The network would carry 0.45 of the rows instead of LZ4's 0.72, and the receiver would not compress.
