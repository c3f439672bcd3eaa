# A user who was granted a bucket could download its replaced and deleted rows

- **Found by** a review by a model, among the documented limits.
- **Symptom.** A user could download row versions that had been replaced or deleted before the grant: by reporting an old position, from a bucket with many unswept
  operations, or from a gateway that still had the operations in memory.
- **Cause.** A page kept the versions above the compaction horizon for a client that reported a position, and searched only 32,768 entries for superseding operations.
  A gateway sent its recent operations unchanged. All three assumed that a client had access since the position that it reports.
- **Fix.** A page omits every PUT that an operation up to its read point supersedes. Until a connection has completed a checkpoint of a bucket, the gateway replaces such a PUT in its
  memory by a MOVE. If that does not fit into one line, it reads storage, whose resume markers protect an interrupted download against a restore. Later transfers from memory have every write.
  A page now has a MOVE before its first omitted operation too: its only MOVE used to be last if the last entry was omitted, which made a checker report a skipped write.
- **Tests.** `BucketStoreTest.sendsNoVersionThatIsSupersededBeyondThePageLookahead`, `sendsNoRecentSupersededVersionToClientThatReportsAnOldPosition` and
  `SessionTest.sendsSupersededVersionsInMemoryOnlyToClientsThatHadTheBucket` failed without the fix.
- **Cost.** A client that reconnects, or whose operations have left the gateway's memory, gets only the newest version of each row. A first line with a MOVE is encoded for each client.
  Storage nodes of earlier releases behave as before until they are upgraded.

## The search

| Option | Result |
|---|---|
| Search all unswept entries for each page | With n of them, a download reads n² / 4,096 entries. Rejected on paper |
| Cache every unswept row's last operation | Linear, but the memory grows with the bucket. Rejected on paper |
| Cache the first superseding operation of the next 200,000 PUTs (`SupersededWindow`) | Chosen. It holds at any read point, so clients share it, and a page searches only the operations since the scan |

A download then reads n² / 400,000 entries, as the sweeps of that bucket do. That is below the 16 n of the earlier lookahead up to about 6 million unswept operations.

A download of an unswept bucket in which a tenth of the operations replace the oldest rows, in single runs on a busy machine:

| Operations | CPU time before | After | Slowest page after | Superseded rows before | After |
|---|---|---|---|---|---|
| 250,000 | 690 ms | 361 ms | 121 ms | 25,000 | 0 |
| 500,000 | 1,560 ms | 382 ms | 100 ms | 50,000 | 0 |
| 1,000,000 | 1,185 ms | 1,553 ms | 193 ms | 100,000 | 0 |

The page that starts a window scans the rest of the bucket, so tens of millions of unswept operations in one bucket could exceed a read's 5 s. The retry then finds the cached window.

## What remains: the IDs of removed rows

A client that reports an old position gets the ID of each row that was removed since, back to `storage.resume_window`, and so can a new client after its first page.
A REMOVE must have the real ID, because the SDK matches on it. `BucketStoreTest.sendsNoRemovedRowIdToClientThatNeverHeldTheRow` is the expected failure. These were rejected on paper:

| Design | Why |
|---|---|
| CLEAR for a position before the user's grant | A token's claims have no time of the grant |
| Signed positions | They need a marker for each bucket and checkpoint, make every existing client download everything again, and admit a user who lost and regained the bucket |

Neither covers position 0, whose later pages have REMOVEs.
