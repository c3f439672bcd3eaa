# Open: a flush of storage can fill a small disk, and the node then stops

- **Found by** an independent model tester.
- **Symptom.** With steady inserts on a disk of 330 or 556 MiB, a node stopped with `LOG_FAILED` instead of stalling with `DISK_FULL`, in 2 of 13 runs.
  With `storage.flush_interval: 200ms`, 6 of 6 runs kept at least 25 MiB free. Large disks were not tried.
- **Cause.** `StoreMaintenance` flushes up to 128 MiB unless the disk is already exhausted. `DiskBudget` does not count those bytes, which can exceed
  the reserve of a small disk. The flush survives a full disk, but a concurrent write to the log does not.
- **Fix.** None yet. A flush threshold proportional to the reserve was not tried: it adds sorted runs and compactions on the disks with the least space, and needs measurements.
- **Test.** `StoreMaintenanceTest.flushesOrStopsLogBeforeUnflushedRowsExceedFreeSpace` is expected to fail.
