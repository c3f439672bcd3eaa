# A flipped bit truncated a sole voter's log

**Found by** a model's review, and shown on real processes: after one flipped bit in the last segment, a single node started without a confirmed deployment.

**Cause.** Any invalid record of the last segment counted as a torn tail.

**Fix.** `SegmentParser` classifies the tail. An interrupted write leaves an incomplete last record or, because segments are preallocated, a sector
of zeros. An invalid record with neither is damage. So are zeros in an entry that an irreplaceable log has applied, if data follows them.
A sole voter of the metadata then keeps its files and refuses to start. A sole voter of a stream discards its log, so that the stream is rebuilt
under a new ID and the node does not exit at every start.

**Test.** `DamagedFilesTest.soleVoterKeepsLogWithFlippedBit` and `soleVoterKeepsLogWithZeroedSectorInAppliedEntry` fail without the fix.
`soleVoterReportsDamagedRebuildableLogAsLost` covers streams.

**Cost.** A member with peers now copies the whole log after a flipped bit in its last segment.

**What nothing can detect.** A disk that zeroes the end of a synced log leaves the same log as a power loss before that sync. A sole voter
truncates in both cases.
