# A WebSocket client that kept its compression context never synced

- **Found by** an independent model tester, with a relay that models what is reported for iOS 15.0. No Apple device was run.
- **Symptom.** Each connection failed at its stream request with "invalid distance too far back". An app cannot withdraw a browser's offer of compression.
- **Cause.** The gateway responds with `client_no_context_takeover` and discarded the window, but this client ignores the parameter.
- **Fix.** `MessageInflater` keeps the window for a connection's first four messages. If one of them cannot be inflated without it, the window stays for that connection.
- **Rejected.** A list of user agents misses the next such client. Keeping every client's window costs up to 32 KiB for each connection.
- **Tests.** `WebSocketCompressionTest.servesClientThatKeepsItsCompressionContext` was expected to fail before. `keepsTheWindowOfClientThatUsesItForManyMessages` slides the window.
- **Cost.** Up to 32 KiB for each connection until its fourth message, and 64 KiB for a client that uses the window. No budget counts them.
