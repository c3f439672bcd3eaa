# A client without rows got a checkpoint below its origin marker

- **Found by** an independent model tester.
- **Symptom.** After nodes and source were restored from backups of 0.4.0, a client without rows completed a lower checkpoint, while a client with rows waited.
- **Cause.** `CheckpointTransfer` took the lowest allowed checkpoint from the positions in data buckets only.
- **Fix.** The position of an origin marker of the serving stream counts too. `CLIENTS_AHEAD` includes the positions of markers, so status shows the wait.
- **Test.** `AdmissionTest.withholdsCheckpointBelowPositionOfOriginMarker` failed without the fix.
- **Cost.** Such a client waits until the stream passes its position, as one with rows does.
- **Limit.** The position is the first checkpoint that listed the marker. As with rows, a restored stream can serve a checkpoint between that position and the client's last checkpoint.
