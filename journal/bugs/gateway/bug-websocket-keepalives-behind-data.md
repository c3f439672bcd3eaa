# A row that took a WebSocket link over 90 s never arrived

- **Found by** an independent model tester, with the Node SDK and a row of 4 MB at 256 kbit/s.
- **Symptom.** The SDK closed each connection after 90 s with "No keep-alive acks", and started the row again. It applied no checkpoint, so no edit was confirmed.
- **Cause.** Only a KEEPALIVE frame resets that timer, and the gateway sent one only as a reply. The reply queued behind the whole row, and behind megabytes in the kernel's buffers.
- **Fix.** `RSocketStreamConnection` puts a KEEPALIVE frame into the data, at most 32 KiB after the previous one. It counts across lines, because many small rows fill the same buffers.
- **Test.** `RSocketEndpointTest.interleavesKeepalivesWithData` failed without the fix, for one large row and for many small ones.
- **Cost.** 16 bytes for each 16 to 32 KiB of data.
