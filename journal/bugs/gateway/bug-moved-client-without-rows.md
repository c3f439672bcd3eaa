# A moved client without rows lost its edit for a while

Found by an independent model tester.

**Symptom.** A client from PowerSync with an uploaded insert and no downloaded row lost that row for the stream's lag.

**Cause.** It reports no bucket, so it got the last checkpoint, whose write checkpoint exceeds every ID of PowerSync.

**Fix.** A request without buckets gets checkpoints without `write_checkpoint` until its stream has committed a cutover request from after the
connect. Making it wait instead would deny every new client the last checkpoint during an outage.

A client that downloaded its first rows and reconnected within the same lag looked like any other. Each checkpoint without `write_checkpoint` therefore has a marker bucket,
whose operation precedes all rows and whose name has the nonce of that cutover request (`OriginMarkers`). A client that reports it gets a write checkpoint at once
if the gateway has seen that request committed, and otherwise after a new one.

**Rejected.** Withholding the write checkpoint from every connection: a client that already has its answer then applies nothing during an outage.

**Tests.** `AdmissionTest.confirmsNoEdit*`, `sendsFirstWriteCheckpointEvenIfNoBucketChanges`. The tester's reproduction on real processes passed with the Node SDK.

**Cost.** One further, paced checkpoint and one MOVE for each such connection, and up to ten sentinel requests a second for each gateway and rule set.
Gateways of earlier releases ignore and remove the marker. The benchmark clients of earlier releases report it as an unknown bucket.
