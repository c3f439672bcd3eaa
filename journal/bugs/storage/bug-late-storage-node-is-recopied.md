# A storage node that started late after a restart had to copy its partitions again

**Found by** an independent model tester. After all nodes were killed, one storage node started 80 s late. It had missed a twelfth of `max_log_bytes`, but got `FEED_PURGED`.

**Cause.** Members keep the storage nodes' progress only in memory. A node that had not reported counted as being at index 0, so all that the stream had ever written counted against its limit.

**Fix.** For a purge, such a node counts as needing the log that the member had when it started. The limits in bytes and entries apply from there.

**Test.** `StreamStateMachineTest.retainsLogForUnreportedStorageNodeUpToLimitAfterRestart` failed without the fix.

**Cost.** After a restart, a member keeps up to `max_log_bytes` for an absent storage node until it reports or counts as failed, even if it was already too far behind.
