# Spools count a copy that omits a stream's collections

**This bug is open.**

- **Found by** an independent model tester, by reading. The simulation then showed it; it was not run on real processes.
- **Symptom.** While one reader has not learned of a stream, its segments omit that stream's collections. The other reader can then hold the only usable copy, but it neither reports `SPOOL_SINGLE_COPY` nor hands the events over before it stops.
- **Effect.** No answer is wrong, because a stream reads only segments that cover its collections. If that copy is lost, the stream opens its own cursor, and re-snapshots if the source has expired its position.
- **Cause.** `Spool.getHeldCounters`, the heartbeats and the offers of segments name counters without their collections.
- **Why it is not fixed.** Counting only the segments that cover all present streams is wrong twice. A spool with old metadata would still claim its copy. And after each deployment that adds a collection, the earlier segments would count as missing and fill every offer. A fix needs new versions of `ingest.getState` and of the offer that carry the collections.
- **Test.** `SpoolCoverageTest` is expected to fail.
