# Old disks lowered checkpoints

- **Found by** an independent model tester.
- **Symptom.** Three cases. A node and its source returned to one snapshot, and the IDs fell from 40370176 to 4259840. One old disk and one stopped node hid a repair of
  the sentinel. All disks were old while the source was down, and a cleared client lost a confirmed edit.
- **Cause.** In the first two, no running machine knew the lost counters. In the third, the stream took the agreement of its members' disks for proof.
- **Fix.** After every unverified restart, a stream publishes only above the clock's counter, to which a fence moves the sentinel's offset. It asks for that only after
  its first barrier has been accepted, because the move would hide a restored source. The clock only raises a bound that was used before, so a wrong one breaks nothing that held without it.
  A stream that cannot publish no longer serves its old checkpoint before a barrier has returned, or at all once the sentinel has been found ahead of the metadata (`LostCounters`).
  The first version made a restore of all nodes from before such a restart look like damage, and the re-snapshot failed `RecoveryIT`'s checksums. An unverified stream now
  accepts a lost move of the offset up to the clock, and replays it.
- **Tests.** `RecoveryFenceTest`; `SourceOwnershipTest.movesAboveHistoryThatMetadataAndSentinelHaveLostTogether` and `recordsCountersThatOnlyMetadataHasLost`.
  `ResnapshotIT` bounded the IDs by 2^40 counters to show that a damaged counter is not adopted; it now bounds their growth by 2^39.
  `ReplicatorServiceIT` required the third case's behavior, a head without the source; it now requires that head of a paused stream.
- **Cost.** After a restart of all nodes, clients cannot connect while the source is down, and the first checkpoint takes about half a second longer. IDs then exceed 2^53.
  The reserve of counters for an outage of the metadata starts at 109 s again.
- **What remains.** A stream on old disks that re-snapshots, or is paused, held, refused or out of disk space, still serves its old checkpoint if the sentinel is within the
  metadata's range. Its state then equals that after a power loss during a pause or a lag, when P5 requires that checkpoint. `OldDisksIT` is expected to fail.
