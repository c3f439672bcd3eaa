# On DocumentDB, a request that followed a drop, `$out` or a new shard was answered early

Found by an independent model tester.

**Symptom.** On the simulator, the answered checkpoint still had the rows of a dropped collection for up to 0.8 s, and those that a `$out` with 3,000 new keys
had removed for 7.5 s. Requests were also answered for 0.9 s after the source reported a second shard.

**Cause.** A bump proves only that the stream has seen every earlier *event*. These changes have none, and the polls and probes that found them ran on a timer.

**Fix.** `AnswerGate` withholds answers until a check that began after their bump has counted the shards, listed the collections and found one old key of
each, its reference key. A truncation removes all keys, so one suffices if it is older than the truncation. `ReferenceKey` therefore keeps a key until an event
removes it, and logs it for the next leader. A new collection can be the target of a rename, so answers wait for its scan. Checkpoints do not wait.

An answer can now be committed after its checkpoint. A client without buckets then had that checkpoint without a write checkpoint, and got no other until
its data changed. The gateway now repeats the checkpoint (`AdmissionTest.repeatsCheckpointAsWriteCheckpointIfRequestIsCommittedLater`).

Later fixes cover [bulk loads](bug-bulk-load-exemption-answered-early.md), [scans](bug-out-during-scan.md) and a [reinserted reference key](bug-reinserted-reference-key.md).

**Tests.** `UnreportedChangeTest`.

**Cost.** On DocumentDB, each confirmation waits for one or two checks, each of up to five commands in a row and one concurrent query for each collection.
While requests arrive, a stream runs checks continuously. If checks fail, answers stop. The reference keys are new values in the index, which earlier releases store and ignore. On MongoDB, a new leader's first answer waits for its first poll.
