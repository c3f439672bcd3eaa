# One user's compressed WebSocket messages stopped a node's confirmations

- **Found by** an independent model tester.
- **Symptom.** Sixteen connections sent 8 MB/s of keepalives that each inflated from 80 bytes to 47 KiB. Another user had no confirmation in 90 s.
- **Cause.** The event loop inflated every message, and only the size of each one was limited.
- **Fix.** `MessageInflater` limits the sum: 96 KiB for SETUP and the request, plus eight times the bytes received. So inflating costs time in proportion to the input, before and after the
  request, and needs no clock. A limit of a few hundred bytes for each later message would have left the time between SETUP and the request open.
- **Test.** `WebSocketCompressionTest.refusesManyExpansionsAfterTheStreamRequest` was expected to fail before.
- **Cost.** None for SDKs, whose later messages have at most 14 bytes.
