# A deposed leader stopped with `LOG_FAILED` on a healthy disk

**Found by** a model that ran `ReplicatedLogTest` under CPU load. In `replicatesEntryOfMaximumSizeAndRefusesLargerOne` the former leader applied
nothing for 60 s. It had stopped with `IllegalStateException: 33-32`, the bounds of an emptied segment.

**Cause.** Ratis loads an evicted segment without the log's lock. An appender can be in such a read when a new leader truncates the segment.
`RatisMember.readRecord` took every failed read at or above the first index for a disk failure. A read of a kept record can fail too, because Ratis
truncates a segment in memory before it renames the file.

**Fix.** `InboundHandler` counts the started and finished requests that overlap the local log. A failed read that was concurrent with one throws
`LOG_RECOVERING` and does not stop the node. A damaged file is reported by the next read after the truncation.

**Test.** `LogTruncationTest`. Without the fix its three `survives` cases fail, the first with the same kind of message (`2-1`).

**The apply thread.** Ratis's apply thread reads the log itself, and closes the server if that fails. It must be a segment behind, the truncated segment must be
evicted again, and the thread must reach it before the rename. The read of an entry's earlier fragments can fail in the same way. No run has shown either
without a forced eviction. `MemberSupervisor` now restarts the member, instead of stopping the node, if a truncation has overlapped the time since its last apply.
The restart verifies the files. If they are damaged, the node still stops, because an emptied member must pass the restart rule.
`appliesKeptRecordBeforeTruncatedFileIsRenamed` and `joinsKeptFragmentsBeforeTruncatedFileIsRenamed` fail without this.

**Cost.** A follower looks up its last index once more for each request with entries. A restarting member acknowledges nothing while it verifies its log.
