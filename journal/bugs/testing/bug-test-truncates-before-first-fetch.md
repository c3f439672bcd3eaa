# `IngestIT` truncated the source's log before the reader's first fetch

- **Found by** test runs. An independent model reviewer found the race.
- **Symptom.** `readsSourceAndAnswersOperatorAfterRestartWithoutQuorum` re-snapshotted in 2 of 6 runs. Their node logs were not kept.
- **Cause.** The test took a bump as proof that the restarted reader had fetched. But if the spool holds the source's last bump, `ImageVerifyingCursor` fetches only
  after it has read a further one, for which it polls at intervals of up to 250 ms. The test could truncate the log in between.
  A marker write is not the cause: a node that starts without a quorum writes none.
- **Fix.** The test also waits for a new segment. Its retention, workload and assertions are unchanged.
- **Test.** In a patched build, the node was killed while it held the last bump, and the poll took 800 ms longer. All four runs that waited only for a bump failed.
  The two whose logs were read had `RESUME_TOKEN_EXPIRED` at the first fetch. Both runs that waited for a segment passed.
- **Cost.** None.
