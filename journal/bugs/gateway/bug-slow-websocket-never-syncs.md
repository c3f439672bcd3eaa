# A WebSocket client on a slow link never received its first page

- **Found by** an independent model tester, with the Node SDK at 96 kbit/s.
- **Symptom.** The SDK closed each connection after 30 s, and started the same page again.
- **Cause.** A page of 384 KiB was one WebSocket message, and only a whole message resets the SDK's timer.
- **Fix.** RSocket fragments have 32 KiB instead of 16 MiB, which suffices down to about 9 kbit/s.
- **Test.** `RSocketEndpointTest.fragmentsLineAboveFrameLimitForOneCredit` asserted the old size. It now bounds each fragment, and failed without the fix.
- **Cost.** 10 bytes of headers for each fragment, and a copy in the SDK.
