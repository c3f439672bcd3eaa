# A WebSocket had 30 s for its request, instead of the documented 65 s

- **Found by** an independent model tester, with a request of 880 KB on a slow uplink.
- **Symptom.** The socket closed after 30 s at every attempt.
- **Cause.** Each transport had its own constant.
- **Fix.** Both use one. An idle WebSocket can hold a socket for longer, but a new socket still displaces it.
- **Test.** `ConnectionRegistryTest.keepsWebSocketThatNeeds45SecondsForItsRequest` was expected to fail before.
