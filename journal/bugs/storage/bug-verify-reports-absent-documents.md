# `verify` reported false differences

- **Found by** an independent model tester, and the moved documents by a review by a model.
- **Symptom.** A collection was dropped and loaded again with the same documents during a run, and 480 of its 500 rows were reported as "stored, but no source document yields it". The runbook then prescribes a re-snapshot.
- **Cause.** The comparison assumed that a row without an operation had one value at the source throughout. A reload of equal documents has no operation, and neither has a change of the shard key, during which a cursor can miss the document.
- **Fix.** A collection's scan counts only if its identity is the same before and after it, with a fresh checkpoint between the first listing and the scan. Otherwise it is repeated, in at most five rounds.
  A difference is then dropped if a second read returns what is stored. The waits for a checkpoint no longer time out during a re-snapshot.
- **Rejected.** Ending the run at any re-snapshot, as the scrubber does: with nightly reloads a long run would never finish. Dropping a missing row because a range read lacks its document: that is the omission which `verify` must find.
- **Tests.** `SourceComparisonTest`: two former expected failures, and `scansCollectionAgainIfItWasReplacedDuringItsScan`.
- **Cost.** One more wait for a checkpoint. A stored row without a document costs a second scan of the source, because the row does not name its document.
