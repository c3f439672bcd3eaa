# A resumed stream publishes the load that its pause enclosed in parts

Found by an independent model tester.

**Symptom.** The manual says to pause a stream around a load that starts with `deleteMany`. After the resume, a client completed checkpoints with 135, 133 and down to 11 of its 200 rows.

**Cause.** Readers and other streams keep bumping during the pause, and the resumed stream made each of those events a checkpoint.

**Fix.** `PauseMarker`: from the pause until a barrier that follows the resume, the stream proposes no checkpoint. The marker is a key in the index, so a later leader keeps it. `stream pause` returns once every shard has stopped, or says that one has not.

| Rejected | Why |
|---|---|
| A flag in the leader's memory | A change of leader during the catch-up publishes the rest in parts. Below feature level 7 this is all that exists |
| A snapshot with an empty scope | It has the same effect, but makes every gateway reload its buckets, makes a background scan blocking, and needs an exception in the count of re-snapshots |

**Test.** `PausedLoadTest`, on both kinds of source and with a change of leader. With the marker ignored, 27 of the 40 runs of `publishesNoCheckpointOfPause` failed: all 20 on a source that reports all changes, and 7 of the 10 with silent changes and one leader.
No test failed when a new leader ignored the stored marker, even if it took over during the pause. So no test shows that the stored marker is needed.

**Cost.** A resumed stream shows no progress to clients until it has caught up. After `deleteMany`, clients keep their rows but download them again.
