# After a restore, the client of a later stream got a lower checkpoint

- **Found by** an independent model tester.
- **Symptom.** All nodes were restored from backups that preceded a migration. During the re-snapshot, a client with rows got the old stream's checkpoint, which reverted a confirmed edit.
- **Cause.** A client waited for its own positions only in buckets of the serving stream. Admission took a stream without a record for a deleted one, which the lower bounds cover.
- **Fix.** A client of another stream whose position is above every bound waits for a cutover request. It does not wait for the position itself, which a client of another cluster might never reach.
- **Test.** `AdmissionTest.withholdsLowerCheckpointFromClientOfStreamThatRestoredMetadataLacks`. The tester's script passes.
- **Cost.** Such a client waits for one sentinel round trip, or until the stream publishes again.
