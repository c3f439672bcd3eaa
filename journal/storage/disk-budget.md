# One budget for the disk

## Problem

Five nodes had disks that were 40% full. One disk was filled, and its node stopped and was replaced. The others kept up to 4 GiB of log per stream for it, three more
stopped within two minutes, and none of those could start again. Every limit was a fixed size, and the only reaction to a full disk was to stop.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| A log's limit is the free space above the reserve, divided by twice the number of logs | Account for the size of every log, store and spool | The file system already sums them, other programs included |
| A full follower refuses entries, but accepts heartbeats and empty entries | Close the member | It keeps purging, and a group of full members still elects a leader and verifies its head |
| The leader stalls at the reserve, and members refuse at half of it | One threshold | Otherwise the log stops committing first, and new clients cannot get the last checkpoint |
| A file that is deleted at a start on a low disk | Delete it as soon as the disk is low | A program that is filling the disk would take that space too |
| RocksDB's file manager postpones compactions that do not fit | Disable a family's compactions while it is larger than the free space | That would also stop the small merges, on a disk that is only half full |

## Results

`DiskBudgetIT` gives five processes a file system of 256 MiB each. A file size limit, as in `DiskFaultIT`, does not change the free space, so the test mounts them in a private namespace.
Before the change, the scenario above stopped two more nodes with "No space left on device", and confirmations ended. After it, 200 MiB of writes pass through
disks with 154 MiB free and no other node stops. One run each.

## What went wrong

- I assumed that a storage node which applies no entries writes nothing. In the first run its periodic flush of the write buffers took the last 12 MiB, and the node
  stopped. Storage now starts no maintenance on an exhausted disk, and a store whose write finds no space is closed and later reopened at its last flush.
- I also assumed that a spool with a limit of 0 writes nothing. It evicts only closed segments, so in a later run it took the last 12 MiB, a flush of the document index
  failed, and the node stopped. The spool now refuses writes below half of the reserve.
- RocksDB 11.8.1 fails a manual compaction that does not fit with a status that the Java binding cannot name, and the next two manual compactions returned without
  effect. So the size is checked before one starts. Automatic compactions resumed by themselves, also from a write stop.

## Not done

A node with a full disk is not replaced, so its streams run with two current members until an operator frees it. The document index is flushed whatever the free space,
because the log cannot be purged before that.
