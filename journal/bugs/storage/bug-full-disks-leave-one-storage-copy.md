# With full disks, the last checkpoint can be in one storage copy only

- **Found by** an independent model tester.
- **Symptom.** Three disks fell below half of their reserve under writes, and the leader was killed 6 s later. In 3 of 12 rounds, new clients were accepted but completed no checkpoint.
  Gateways logged `STORAGE_UNAVAILABLE` with an applied index below the log's.
- **Cause.** A node's log and its storage stop at the same free space. So the log accepts entries that are then committed, and `FeedFollower` closes its subscription before it applies them.
  Only the node whose disk filled last has the last checkpoint in storage. The logs keep those entries, so no data is lost.
- **Still open.** No fix was attempted. Storage would have to take space from the reserve for those entries, with a bound for a store that is far behind.
  [The log has another cause](../cluster/bug-full-follower-blocks-connections.md) with the same trigger.
- **Test.** `FeedFollowerTest.appliesCheckpointThatWasCommittedBeforeDiskFilled` is expected to fail.
