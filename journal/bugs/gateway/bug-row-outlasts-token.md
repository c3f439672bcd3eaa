# A row that took longer on the link than a token lasts never arrived

- **Found by** an independent model tester, by reading.
- **Symptom.** The connection closed within the row, and the next one started it again.
- **Cause.** The socket closed 2 s after the token's expiry, whatever it still had to send.
- **Fix.** The session still ends at the expiry, so no further line is produced. The socket stays open while the client reads the lines that were queued before, by the rules of the stall check.
  A WebSocket is not closed after its last line either, because the client's next credit would cause a reset that discards the unread data. It gets no replies after the expiry, which would count as progress.
- **Failed attempt.** The first version completed the RSocket stream after the last line. With the Node SDK, a row of 5 MB at 100 KB/s then arrived over HTTP but never over WebSocket: the SDK
  discards the lines that it has not processed when the stream completes. The stream now completes only when the idle socket closes
  (`RSocketEndpointTest.completesExpiredStreamOnlyAfterClientHadTimeForItsLines`).
- **Tests.** `LargeRowTest.completesRowThatTakesLongerThanTheTokenLasts` was expected to fail before. `closesExpiredStreamWhoseClientReadsNothing` covers the end.
- **Cost.** A WebSocket client that ignores `token_expires_in: 0` sees its stream end between 2 and 107 s later.
