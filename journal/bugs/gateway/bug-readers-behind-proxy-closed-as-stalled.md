# Behind a proxy, clients that read a large row steadily were disconnected as stalled

- **Found by** an independent model tester, with eight clients that read a row of 12 MB at 500 kbit/s through HAProxy.
- **Symptom.** While large rows filled their share of the send budget, six of them were closed after 15 s and started the row again.
- **Cause.** [The stall check](bug-reading-clients-closed-as-stalled.md) took a socket that sends nothing for a client that reads nothing. A proxy acknowledges megabytes at once, and
  then advertises a zero window while its client reads them. The check also closed streams without a large row, which freed nothing of that share.
- **Fix.** For that share, only streams with a pending large write are closed. Their 15 s start once the acknowledged bytes can have been read at 16 KiB/s, which
  `PeerBufferEstimator` limits to 105 s. A peer that no longer acknowledges gets no such time, and one that never read gets only the time for its receive buffer.
- **Test.** `LargeRowTest.freesTheLargeShareOnlyFromClientsThatHoldItAndHaveNoBufferedData` failed without the fix. `PeerBufferEstimatorTest` covers the bounds.
- **Cost.** A client that stops reading in mid-download, but keeps its connection, can delay other large rows on its node for 120 s instead of 15 s. The shipped HAProxy closes it after 60 s.
- **While the whole budget is exhausted,** the timeout first stayed 2 s for all streams, because all clients wait then. Now a stream with a large row always gets the longer time. Large rows take
  half of the budget and one row more, and closing the stalled streams of small rows frees the rest. Those resume at their last page. One user gets a quarter of the large rows' share.
  `LargeRowTest.keepsClientBehindProxyWhileTheBudgetIsExhausted` was expected to fail before.
- **Failed attempt.** The first version did not count large bytes beyond their half. An independent model tester then buffered 646 MB against a limit of 89 MB: a write counted as large by the sum of its lines,
  but was admitted line by line. Now every byte counts, and only single lines are large (`SendBudgetTest.countsLargeRowsBeyondTheirShare`). So with a budget below two rows, one stalled row can delay all clients for up to 120 s.
