# Source adapter

Figures are from MongoDB 7.0 or the simulator on loopback, on a 32-core machine shared with other builds (load average up to 44).

## Raw commands instead of `watch()`

The driver's change stream resumes by itself from the last fetched position, or from the present if it has none, and hides a drop on
Azure. Twelve cursors at 30,000 events/s also make its decoding expensive. Draining 400,000 inserts of 1 KB; three alternating runs after a
warm-up; CPU and allocation of the reading thread:

| Reader | CPU per event | Allocation per event | Events/s |
|---|---|---|---|
| `watch()` into `BsonDocument` | 8.5 to 9.5 µs | 12.3 KB | 35,000 to 38,000 |
| `watch()` into `RawBsonDocument`, reading four fields | 6.1 to 6.5 µs | 13.0 KB | 42,000 to 45,000 |
| `aggregate` and `getMore`, one copy of the reply, sliced (chosen) | 1.2 to 1.4 µs | 1.7 KB | 40,000 to 43,000 |

The reader is 5% busy: `mongod` limits one cursor, so the catch-up target of 160,000/s cannot be met on it here. A scan of the same
documents on one thread read 212,000 to 306,000/s at 0.8 to 1.2 µs each.

`runCommand` does not pin a server. A direct client per server would need the URI's SRV, TLS and discovery handling written again, so
one `ServerSelector` reads the pin from a thread-local variable.

## Timeouts

A frozen socket must be noticed in about a second, yet Azure has been reported to take 18 s for one event.

- The driver's per-operation `timeoutMS` does not work here: `CommandMessage` appends its own `maxTimeMS`, which on `getMore` is the await time.
- A watchdog cannot interrupt a socket read on Java 17, and a separate reading thread would add a hand-off to every batch.
- Chosen: one client per read timeout (1, 4, 16, 64, 256 s), created on demand. A session belongs to one client, so returning to the short
  timeout costs one reopen.

The first version raised the timeout after any two timeouts in close succession. Sockets that keep freezing would have driven it to 64 s, so it
now rises only when a timeout repeats after the same sentinel event, on a server that answers heartbeats. The price is the wasted attempts: an
event that takes 2 s arrived after 4.3 s. Later slow events pay nothing for ten minutes.

## Failover

Three `mongod` processes, election timeout 3 s, a bump every 10 ms. No counter was missed.

| Fault on the primary | New primary after | Next event after that |
|---|---|---|
| Stepdown | 73 ms | 26 ms |
| SIGSTOP (two runs) | 7.5 s | 13 and 18 ms |
| SIGKILL | 3.4 s | 14 ms |

On the simulator, a bump came back 30 ms after a 2 s failover ended, and 47 ms after a 2 s freeze of all connections.

## Keys

A snapshot reconciles a key range of the index with a page of the source, so index keys must sort as `_id` does. Numbers are encoded by exact
decimal value. `CollectionScanIT` checks the order against MongoDB for every `_id` type, and each page is checked again at run time.
Collated text keys would need the server's ICU sort keys, and forcing the simple collation makes each page a full sort, so they are refused.
