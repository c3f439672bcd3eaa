# A wrong clock at a takeover lowered later checkpoints

- **Found by** an independent model tester.
- **Symptom.** A takeover ran with the node's clock an hour ahead. After the loss of the node and the sentinel, `metadata restore` with an older export started below the clients.
- **Cause.** The counter followed one clock, and a counter in the future cannot return.
- **Fix.** Takeovers, fences at the clock and the reserve follow the lower of the node's clock and the source's, which heartbeats report (`CounterClock`). A restore
  that has neither the metadata nor the lost cluster's sentinel starts from the higher one.
- **Tests.** `SourceOwnershipTest.staysAboveLostClusterWhoseNodeClockWasFarAhead`, with ten years, and `usesHigherClockWhenMetadataAndSentinelAreLost`.
- **Cost.** None. If both clocks are ahead, or one is ahead at such a restore, only the clients know the counter after a further loss, and they are not trusted.
- **Limit.** After a restore of the nodes and the source, a clock that is behind lowers the checkpoints too. The disks, the source and the clocks then equal those of
  a restart at that earlier time, so nothing can detect it. `movesAboveLostHistoryWhileClocksAreBehind` is expected to fail.
