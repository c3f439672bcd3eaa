# On DocumentDB, a rename that was followed by 1,000 inserts was answered early

Found by an independent model tester.

**Symptom.** A collection of 100 documents was renamed to a replicated name, and 40,000 documents were imported into it. A request was answered with none of the 100 rows.

**Cause.** `AnswerGate` skipped the wait for a new collection's scan if its inserts outnumbered the documents that were estimated to remain. Inserts after the estimate counted too.

**Fix.** The exemption is removed. Exact counts would not be sound either: before the first listing, a rename can replace the inserted documents with others that have the same keys.

Without the exemption, a load in key order that was faster than the scan stopped all confirmations until it ended. So the leader asks its own node's worker for the *tail*,
the range after the source's last key (`ChunkRequest.prefersTail`). That key is only a hint at which to split: the tail is an ordinary chunk. Snapshots [read it too](../replication/bug-snapshot-follows-inserts.md).

**Tests.** `UnreportedChangeTest.answersDuringLoadThatIsFasterThanScan`, and `UnreportedChangeTest.answersAfterRenameIntoRulesAndBulkLoad`. The latter replaces `answersDuringScanOfBulkLoad`, which required the exemption.

**Cost.** On DocumentDB, all confirmations of a stream wait for the scan of a collection that a bulk load creates. Inserts among the unscanned keys still prolong that scan.
These are single runs on the simulator, with documents of 1 KB and four cores of a loaded machine.

| Load | Nodes | `scan_bytes_per_second` | Longest wait | Without the read of the tail |
|---|---|---|---|---|
| 2,000 documents/s for 25 s | 1 | 1MB | 2.8 s | No answer in 24 s |
| About 13,000 documents/s for 25 s | 1 | No limit | 8.6 s; 14 s beside other tests | No answer in 24 s |
| 60,000 documents at once | 3 | No limit | 5.5 s | Not measured |
| 60,000 documents at once | 3 | 1MB | About 190 s; 0.2 s with the exemption | Not measured |
