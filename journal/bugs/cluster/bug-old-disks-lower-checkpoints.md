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
- **What 0.5.0 left.** A stream on old disks that re-snapshots, or is paused, held, refused or out of disk space, still served its old checkpoint if the sentinel was within the
  metadata's range. Its state then equaled that after a power loss during a pause or a lag, when P5 requires that checkpoint.

## The progress generation (0.6.0)

That case is the ordinary one: last week's backup has an expired token, so its streams re-snapshot. The two states were equal only because the source recorded nothing about the disks.

| Option | Verdict |
|---|---|
| After every unverified restart, serve only new checkpoints | No client could connect during a re-snapshot that follows a power loss, which takes hours at 2 TB |
| Compare the sentinel's counter with the last sample in the metadata | Needs a threshold. An outage of the metadata before a power loss exceeds it, and an idle cluster's old backup does not |
| Record each published checkpoint in the source before a client sees it | Exact, but a second round trip for each confirmation |
| **A counter in the metadata that bumps carry** | Built; the others were rejected on paper. Intact metadata is never behind, so there is no threshold and no false alarm |

The coordinator already stored a sample of the sentinel every 3 s. That update now increments `ProgressGeneration`, and so does a pause or a resumption. If the sentinel is ahead,
`LostProgress` raises every rule set's lower bound to the sentinel's checkpoint ID. The bound is in the metadata, which each connect reads, and a restarted node admits nobody before
the comparison. A flag for the streams, like `LostCounters`, would have raced with their proof by disks.

- **Tests.** `OldDisksIT`, `GenerationGuardTest`. The first test of `OldDisksIT` awaited a new checkpoint from a stream that stayed paused, which nothing could pass. It now resumes the stream
  once the client is admitted, and checks the client's first checkpoint.
- **Cost.** One field in each bump, and no further write. After a restore of the nodes, connecting clients keep their data and wait until their stream publishes.
- **Limits.** A backup that lacks only the last 3 s, or a sentinel that is restored with it, equals a power loss. So do old disks of all of a stream's members beside intact metadata; recording each
  stream's checkpoint in the same update would detect those, and was not built. The counter needs feature level 6.
