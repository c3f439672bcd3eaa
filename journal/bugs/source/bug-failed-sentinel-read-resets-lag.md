# Status shows a reader 8 s behind while it is minutes behind

- **Found by** an independent model tester, after a restart of twelve machines under load.
- **Symptom.** A reader reported a lag of 8 s, while the streams at its head were 253 s behind.
- **Cause.** One failed read of the sentinel set `SpoolNode.sourceCounter` to 0. `SpoolPeers` takes a lower head for a restore of the source, and cleared its history.
- **Fix.** A failed read keeps the last counter.
- **Test.** `IngestLivenessTest.keepsLagOfReadersAfterFailedReadOfSentinel`.
- **Cost.** None. The history is in memory, so a reader's lag is still at most the time since its node started. A stream's lag does not have that limit.
