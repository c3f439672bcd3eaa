# Holding bad deployments, and serving beside a broken stream

## Row counts

Rules with a misspelled collection or filter field validated, reached every user and deleted their rows.

| Option | Verdict |
|---|---|
| Exact counters in the log's state | Rejected on paper: a new stored format, work on every write, and streams of 0.1.0 would still need a full scan |
| Scanning both indexes | Rejected on paper: linear in the data, about 2 billion entries each at 2 TB |
| Looking up sampled keys of one stream in the other | Rejected on paper: fails when a table moves to another collection |
| Sampling each index by estimated bytes (chosen) | The same code for every stored stream, and bounded reads |

`RowCountEstimatorTest` has skewed keys and a table that fills only the last tenth of them. One run each, on a shared machine with a
warm page cache:

| Documents | Index | Entries read | Time | Error of the large and the small table |
|---|---|---|---|---|
| 2 million | 127 MB | 202,492 | 0.5 s | -0.4%, +1.4% |
| 40 million | 2.5 GB | 208,818 | 2.6 s | +0.1%, +1.8% |

2 TB was not measured. The reads stay bounded, and the number of halvings grows with the logarithm of the size.

The first rule, "a table that the new rules still name", misses `FROM work_order`: without an alias the misspelling renames the
table. Holding every removed table would make each intended removal need a confirmation. So a removed table counts only if
a new, empty one appears. Lookups are counted too, because a misspelling there empties clients while every table keeps its size.

## A broken stream that has no users

Connects read the heads of both streams and confirmations waited for both, so the stream kept for a rollback could stop the healthy one.

| Option | Verdict |
|---|---|
| Retiring the stream when it breaks | Loses the rollback after a short stall, and needs that stream's quorum |
| Marking it in the metadata | A new field that 0.1.0 erases, and a gateway with stale routing still serves it |
| Deciding at the gateway (chosen) | No format changes, and it also covers a broken candidate after a rollback |

The second stream matters for safety only after a restore of the source; the guarantees state the case that remains.

A stream that restarts and cannot publish never verifies its log, and so was never sealed. Letting the coordinator raise the
floor when it requests the seal is not enough: the stream can publish and lose an entry afterwards. Its leader therefore reads
the sentinel itself. A gateway can read the routing before that update and the sealed head after it, so it reads the floor again.

## Rows without an ID

Rejecting such a document would also remove its correct rows in other tables and its lookup rows, since rejection is per
document. An ID generated from `_id` changes only the rows that had the empty ID.
