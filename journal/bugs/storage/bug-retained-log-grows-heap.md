# The log that was kept for a stopped member grew the heap outside the budget

**Found by** an independent model tester, who measured 45,199 of Ratis's records on the heap for 35 MB of log, and estimated 100 MB for each stream at the
limit of 512 MiB. No node ran out of memory.

**Cause.** The log for an absent member was limited in bytes on the disk, but Ratis keeps a record on the heap for each entry, however small.

**Fix.** The entries are also limited in number. Their records get 1% of the heap and the part of the segments' share that the open logs do not use,
at an estimated 200 bytes each.

**Test.** `ReplicatedLogTest.keepsOnlyRetainedEntryCountForAbsentMember`.

**Cost.** A member that has missed more entries needs a Raft snapshot. Clients' subscriptions get up to 1% less of a small heap. Entries that are kept for
a member that is receiving a Raft snapshot are still limited only in bytes. Those for storage nodes have [their own limit](bug-log-for-storage-exhausts-heap.md).
