# A re-snapshot of one collection waited for the background scan of another

- **Found by** a review by a model.
- **Symptom.** On MongoDB, a small collection was replaced while a large new one was scanned in the background. Confirmations waited for the rest of the large scan.
- **Cause.** A snapshot ends only when no range of any collection is pending.
- **Fix.** The start of a partial re-snapshot suspends the background ranges of other collections, and its checkpoint resumes them. The stream was publishing without those scans before, so it may do so afterwards.
- **Rejected by reading.** Marking the ranges and scanning both kinds together: they share channels, so the large scan could delay the small one, and every test of "is this key verified" would need the mark.
- **Tests.** `RulesChangeTest.keepsAnsweringDuringBackgroundScanAfterAnotherCollectionIsReplaced`.
- **Cost.** The chunks in progress are read again.
- **Limits.** The log does not tell the two kinds apart, so a leader that starts during the re-snapshot waits for both. On DocumentDB, checkpoints wait for a background scan anyway.
- **Open.** An independent model tester found that a deferred change in place also ends the suspension: 17 s against 0.2 s. Deferring it further was rejected by reading, because new rules can be the remedy for a stalled re-snapshot. `keepsAnsweringAfterReplacementWhileChangeAwaitsBackgroundScan` is expected to fail.
