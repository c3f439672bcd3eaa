# A leaving spool was deleted before its successors had reached it

- **Found by** an independent model tester, by reading. The simulation then showed it; it was not run on real processes.
- **Symptom.** A spool that held the only copy of a stream's events counted as replaced while its successors could not reach it. Its files are then deleted, and the stream re-snapshots if the source has expired its position.
- **Cause.** `SegmentCopier` reported that it had copied everything after a round with the peers that answered, even if that was none.
- **Fix.** A round is complete only if it included every other spool.
- **Test.** `IngestLivenessTest.keepsLeavingSpoolUntilSuccessorsHaveReachedIt` failed for 60 of 60 seeds without the fix.
- **Cost.** A spool leaves only while each successor reaches all spools. The coordinator still drops a leaving spool whose node is unreachable.
