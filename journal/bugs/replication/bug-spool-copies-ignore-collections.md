# Spools counted a copy that omitted a stream's collections

- **Found by** an independent model tester, by reading. The simulation then showed it; it was not run on real processes.
- **Symptom.** While one reader has not learned of a stream, its segments omit that stream's collections. The other reader could then hold the only usable copy, but it neither reported `SPOOL_SINGLE_COPY`
  nor handed the events over before it stopped. The stream re-snapshotted if the source had expired its position.
- **Cause.** The heartbeats named counters without their collections.
- **Fix.** They also list the counters by the collections that their segments cover (`HeldEvents`). Single copies are counted for each stream. A spool copies a segment if a peer
  has more collections for its counters, which needs no metadata, and asks for nothing that no peer has.
- **Tests.** Both of `SpoolCoverageTest`.
- **Cost.** The reply of `ingest.getState` has one more last field, which earlier builds ignore. Their copies still count for all collections. After a deployment that changes the collections, a spool can store a segment's events twice.
