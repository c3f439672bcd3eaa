# A drop after the second check for lost data emptied the clients

- **Found by** an independent model tester.
- **Symptom.** A collection that was dropped between the check at the end of a re-snapshot and its publication disappeared from the clients without `SOURCE_EMPTY`.
- **Cause.** The check deleted its baseline, and the stream published a barrier later, whatever it had applied meanwhile.
- **Fix.** The baseline stays until a checkpoint above the fence has committed. `DataLossGate` ties a check to the state of the stream: a further
  scan, or more deletions than the check had to spare, requires another one. A new leader repeats the check even if the fence is lifted.
- **Tests.** `SequencerTest.repeatsDataLossCheckAfterDropBeforePublication` and the two after it; `DataLossGuardTest`.
- **Cost.** The first snapshot that ends above a fence waits for one more linearizable read of the metadata, within 250 ms.
