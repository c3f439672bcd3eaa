# A held staging could fill a disk

- **Found by** a review by a model.
- **Symptom.** Staged buckets keep growing with the source's writes while a hold waits for the operator. Nothing cancelled the staging before a disk reached its reserve and stalled the serving stream.
- **Cause.** The coordinator checked the disks only until the scan was complete.
- **Fix.** It checks them in every step that cannot switch.
- **Tests.** `StagingCommandTest.cancelsAHeldStagingBeforeADiskReachesItsReserve`.
- **Cost.** A shortage during a hold discards a complete scan.
