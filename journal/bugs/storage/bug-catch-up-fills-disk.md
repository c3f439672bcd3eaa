# A follower that caught up filled a small disk and stopped

Found by `DiskBudgetIT.confirmsEditsWhileLeaderHasNoRoom`, which failed once on a loaded machine.

**Symptom.** A node with a nearly full disk stopped with "No space left on device", although it should have refused the entries.

**Cause.** The free space is sampled every 100 ms. Once a little is free again, the log catches up at the disk's speed: in an experiment it took 23 of 26 free MiB in 70 ms.

**Fix.** `DiskBudget` subtracts the accepted entries from the free space until a sample must have seen them. In the same experiment, 15 MiB then stayed free.

**Test.** `DiskBudgetTest.countsWritesUntilSecondSampleAfterThem`.

**Cost.** A catch-up slows down when the free space is within 200 ms of writes of the limit.

**Not covered.** Raft snapshots, whose rate limit allows 10 MB between two samples, and flushes of storage, which survive a full disk.
