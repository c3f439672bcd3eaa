# Memory and CPU per tablet

## Gateway alone

One gateway with two event loops, JDK 17 and a 1 GiB pre-touched heap, in front of the tests' model cluster. A second
process opened 15,000 loopback connections with 5 buckets and one lookup each, as NDJSON with gzip. Rows had 1.2 KB. CPU is
that of the gateway's threads, on which the model also runs. Other jobs kept the 32-core machine at a load of 35 to 43,
so times are high and noisy. Ranges cover three runs in one process; the first connect run is listed as cold.

| | No TLS | JDK TLS | BoringSSL |
|---|---|---|---|
| Live heap per idle connection | 4.5 to 5.0 KB | 10.1 to 10.5 KB | 5.3 to 6.4 KB |
| Resident growth outside the heap per connection, cold, JIT included | 9.9 KB | 8.6 KB | 17.7 KB |
| CPU per connect, cold; warm | 0.31; 0.14 ms | 2.5; 2.0 to 2.5 ms | 0.97; 0.73 ms |
| 15,000 connects to their first checkpoint, cold; warm | 2.9; 1.7 s | 9.9; 10 to 15 s | 11.5; 6.1 s |
| CPU per write, 5,000 writes/s in entries of 5 | 74 to 86 µs | 122 to 125 µs | 106 to 117 µs |
| CPU per write, one row to all 15,000 | 26 to 33 µs | 38 to 48 µs | 42 µs |

The client used the same TLS provider as the gateway. A profile of the 5,000 writes/s run has 63% in system calls
(`send`, which on loopback includes receiving and waking the client, and the loops' own wake-ups), 13% in encoding and 8% in
the state machine. A cheaper encoder cannot gain much. The remaining lever is fewer writes and wake-ups.

## Reconnection on a real cluster

Three nodes held 15,000 connections at a machine load of about 115. The node that led the stream and wrote the sentinel was
killed, and its 5,004 tablets reconnected at once. They were current after p50 1.9 s and p99 2.8 s in the first run, and
p50 0.7 s and p99 1.2 s in the second, with no checksum mismatch and no lower checkpoint. While all 15,000 first connected
at once, confirmations had a p99 of 9.6 s on cold JVMs and 0.8 s in the second run: checkpoint requests share the event
loops with accepts and request parsing, and have priority only after that. The second run's profile of the gateway was flat.

## Decisions

- **BoringSSL through netty-tcnative.** It cuts a handshake's CPU to a third for about 5 KB more per connection. A failed
  node's tablets all handshake at once, so CPU matters more.
- **No compressor per connection.** SDKs offer gzip by default, and zlib's 256 KiB per stream would be 16 times the memory
  target. The gateway emits one gzip member of independent blocks: stored blocks for live lines, and blocks deflated once
  per page, shared by all recipients, for downloads. The cost is that live lines are not compressed. zstd uses one frame
  per write, and permessage-deflate is declined.
- **The HTTP codec is removed from a stream's pipeline** once the headers are written. A checkpoint is one chunk in one
  buffer.
