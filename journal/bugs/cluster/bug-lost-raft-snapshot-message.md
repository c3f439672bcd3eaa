# One lost message stalled a Raft snapshot for ten minutes

**Found by** `StreamLogFaultTest`, which failed once under load: after an empty disk and a lossy network, the snapshot of the metadata was still pending 99 s later.

**Cause.** `RaftSnapshotSender` sent each request once, and waited 60 s for a chunk and ten minutes for the installation. Those timeouts allow for slow
disks. When the request to install or its reply was dropped on a connection that stayed open, the follower got no entries for that long.
The failed run did not record which frame it dropped; this is the only wait of the transfer that exceeds 99 s.

**Fix.** The sender repeats its newest request after 2 s without a reply, with a backoff up to 16 s, and takes the first outcome. The receiver ignores duplicates.
The wait also ends when the sender stops leading.

**Test.** `SnapshotTransferTest` drops one request or reply, and fails without the fix.

**Cost.** On a link that needs more than 2 s for a chunk of 500 kB, chunks are sent more than once. A receiver of an earlier release refuses a duplicate after it has
answered the original, which is harmless.
