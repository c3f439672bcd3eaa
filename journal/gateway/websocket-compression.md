# WebSocket compression

**Problem.** A model tester's first download took 26.1 MB over WebSocket and 10.0 MB over HTTP with gzip. The gateway declined
permessage-deflate, because zlib's state for one connection is many times the 16 KiB that an idle client may take.

**Decision.** Negotiate permessage-deflate without context takeover in both directions. Netty checks the offer and frames the messages.
A worker deflates each page once for all its recipients, as it does for gzip, and each event loop has one Inflater.

## Options

JDK 17 and Netty 4.2.21 on a shared machine. The codec figures are the last three of four rounds in one process.

| Option | Result |
|---|---|
| Netty's handlers with context takeover, their default | 212 KiB of resident memory for each connection, also when it is idle |
| Netty's handlers without it | No idle memory. But each message creates a channel and a zlib stream, on the event loop: 100 to 112 µs for 32 KiB of very compressible text, for every recipient, and 2.4 to 3.8 µs for the 10 bytes with which a browser acknowledges each line. Its one size limit cannot depend on whether the token is verified |
| **Shared deflated fragments, and one Inflater for each thread** | No idle memory, no compression on an event loop, and 0.25 to 0.41 µs for that acknowledgement |

The RSocket header precedes a fragment as a stored block, so the deflated bytes do not depend on the client's stream ID. A fragment is limited to 32 KiB after
compression, because that limit exists for slow links. Its window therefore restarts less often than every 32 KiB of input.

## Measurements

Three nodes; 20,000 parts of 1 KB. CPU is that of one node's gateway threads. Runs alternate; each range has three or four.

| | Uncompressed | Compressed |
|---|---|---|
| First download with the Node SDK 1.1.1 | 22.2 MB | 9.70 MB; gzip over HTTP has 9.07 MB (+7%) |
| The same with partial checkpoints | | 10.00 MB; gzip over HTTP has 9.98 MB |
| CPU for one client that downloads alone | 118 to 137 ms | 451 to 503 ms |
| CPU for each of 12 clients that download together | 21 to 39 ms | 21 to 78 ms; the first run fills the page cache |
| CPU for a live checkpoint of one row, 200 clients that compress their acknowledgements | 42 to 50 µs | 45 to 52 µs |
| Its bytes | 716 | 716 |
| Heap for each of 5,000 idle clients | 4.6 to 4.8 KB | 4.6 KB |
| Inflaters and Deflaters that those clients add | 0 | 2 and 0 |

Resident memory did not grow measurably with the compressed clients (-2.7 to 0.4 KB each), on a heap that was already committed.

## Compressed requests

DEFLATE expands up to 1,032 times. A message may expand to 48 KiB, which is what a socket may send before its token is verified. Only the stream request may reach
`max_request_bytes`. A worker inflates it after the user's rate limit has been checked, and stops at the limit.
