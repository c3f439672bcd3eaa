# A moved client without rows lost its edit for a while

Found by an independent model tester.

**Symptom.** A client from PowerSync with an uploaded insert and no downloaded row lost that row for the stream's lag.

**Cause.** It reports no bucket, so it got the last checkpoint, whose write checkpoint exceeds every ID of PowerSync.

**Fix.** A request without buckets gets checkpoints without `write_checkpoint` until its stream has committed a cutover request from after the
connect. Making it wait instead would deny every new client the last checkpoint during an outage. A client that downloads its first rows here and
reconnects within the same lag looks like any other client, and is not protected.

**Tests.** `AdmissionTest.confirmsNoEdit*`, `sendsFirstWriteCheckpointEvenIfNoBucketChanges`. The tester's reproduction on real processes was run once
after the fix, and passed.

**Still open.** `AdmissionTest.confirmsNoEditOfMovedClientThatReconnectsAfterItsFirstRows` is expected to fail. Withholding the write checkpoint from every connection
was tried. A client that already has its answer then applies nothing during an outage, and `sendsAnsweredWriteCheckpointAfterReconnectWhileStreamPublishesNothing`
fails. The client would have to store the difference, for example as a bucket without rows in its completed checkpoints. That was not built.

**Cost.** One further, paced checkpoint for each such connection, and up to ten sentinel requests a second for each gateway and rule set.
