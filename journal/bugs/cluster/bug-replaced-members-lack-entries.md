# Replacing a stream's members deleted entries that storage had not flushed

**Found by** an independent model tester. The only replicator was replaced, and the storage node crashed within its flush interval. Every partition was
reported lost, and the stream was rebuilt.

**Cause.** A new member's log starts at its Raft snapshot, which is taken at the applied index. The leaving member was released at once, and deleted the
only log that reached back to the index that storage had flushed.

**Fix.** The leader, which stays, removes no reachable member until each storage node has flushed the state of the leader's own Raft snapshot. It compares
the snapshot's last accepted entry and not the log's first index, which storage never reaches in an idle stream. It does not wait for a failed storage
node, nor for one that the log's retention has given up.

**Test.** `PlacementControllerTest.keepsLeavingMemberUntilReadersHavePassedRaftSnapshotOfSuccessor`.

**Cost.** Such a removal takes up to `storage.flush_interval` longer, or until a stopped storage node returns or fails.
