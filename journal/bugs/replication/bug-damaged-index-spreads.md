# Raft snapshots spread a damaged index block to every member

Found by an independent model tester.

**Symptom.** After one flipped bit in the leader's index and a growth from one node to three, the members rebuilt their indexes from each other about once a second,
and nothing was confirmed again.

**Cause.** A snapshot copies the index's files without reading their blocks. Each leader that met the block discarded its index and received the same file again.

**Fix.** The sender verifies its index before each snapshot, outside the thread that applies entries. A damaged index is discarded instead of sent, so the damaged
copies only become fewer; when none is left, the stream is rebuilt. A checksum failure while a member opens is retried with an empty index instead of stopping the node.

**Tests.** `SnapshotTransferTest.sendsNoSnapshotOfAStateThatFailsItsVerification` and `RocksIndexTest.verificationFindsDamagedBlockThatNoReadHasNeeded`.

**Cost.** Each Raft snapshot of a stream starts one read of the index later, and closing that member waits for the read. The index has no periodic scrub.
