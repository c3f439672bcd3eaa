# A flush of storage filled a small disk, and the node stopped

- **Found by** an independent model tester.
- **Symptom.** With steady inserts on a disk of 330 or 556 MiB, a node stopped with `LOG_FAILED` instead of stalling with `DISK_FULL`, in 2 of 13 runs.
- **Cause.** `StoreMaintenance` flushed up to 128 MiB unless the disk was already exhausted. `DiskBudget` did not count those bytes, which can exceed
  the reserve of a small disk. The flush survives a full disk, but a concurrent write to the log does not.
- **Fix.** A node's stores divide a quarter of the free space among them. A store starts a background flush at half of its share, and at the whole share
  it flushes before it applies more. Flushes count as writes until a sample has seen them, and a store checks the budget after every batch.
- **Result.** Before, 3 of 3 runs on 330 MiB reached 0 free bytes and one node stopped. After, 19 of 19 fills of 256 to 656 MiB stalled without a stop.
- **Not covered.** A leader notices a full disk only after up to 350 ms, and its own appends are not counted meanwhile. With inserts at full speed, as little as 3.6 MiB of 356 stayed free.
- **Tests.** `StoreMaintenanceTest.flushesOrStopsLogBeforeUnflushedRowsExceedFreeSpace` and `FeedFollowerTest`.
- **Cost.** With less than 1 GiB free for each stream, flushes are smaller and more frequent, so there are more compactions. That was not measured.
