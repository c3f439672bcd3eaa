# Partial checkpoints

**Problem.** On a link of 2 Mbit/s, an urgent order waited up to 39 s behind a catalog of 10 MB, because a client applied only whole checkpoints.

**Decision.** A rule set can opt in to PowerSync's `partial_checkpoint_complete`. It is off by default, because it weakens P2.

**Invariant I16.** A partial checkpoint follows all data of its priorities, and has the rules of the rows that the client shows. A whole
checkpoint is interrupted only finitely often.

## What the SQLite core does

Read in `sync_local.rs`, `storage_adapter.rs` and `streaming_sync.rs` of `powersync-sqlite-core`.

| Behavior | Consequence here |
|---|---|
| A partial apply waits for unconfirmed edits unless its priority is 0, and never records the write checkpoint | Priority 0 stays announced as 1, and P3 needs nothing else |
| It publishes PUTs only, and takes each row from the completed buckets alone. It then marks those operations as applied | If a newly subscribed urgent bucket holds an older version of a row than another bucket, the older one stays after the whole checkpoint. The gateway omits a partial checkpoint between queries that can give one row different versions. Refusing such rules was the alternative, but most clients of them never get both at different priorities |
| A checkpoint line deletes the unlisted buckets at once, while their rows stay visible | After a reconnect, the request does not show that a change of rules is incomplete. The marker `~rules-ID` does |

A marker that exists only during a change was rejected: the connection can end between the announcement and the marker's operation. So every client of
such a rule set has a marker, and the old one stays listed until the new one is stored. That window remains only for a client that has no marker yet.

**A wrong guess.** The first version kept the old rules in the marker until the next checkpoint after the change. The randomized simulation found a client
that completed the new stream, disconnected, and returned after a rollback: its marker named the old rules, and its rows were new. A change now starts by storing `~rules-0`.

## When to interrupt

| Option | Result |
|---|---|
| After 1,000 operations, for any newer checkpoint, as PowerSync does | Not built. 1,000 rows of 1 KB take 2 s on this link, and nothing bounds the interruptions |
| After one page, for an urgent change | 0.3 s on the slow link. But with 40 urgent writes a second, a download of 22 MB over loopback took 70 and 74 s instead of 2 s: each new transfer's first read waits until storage has reached its checkpoint |
| **After 250 ms of progress, for an urgent change** | The same download takes 5.8 to 7.7 s. An isolated urgent row waits no longer |

Progress alone does not guarantee a whole checkpoint, because each announcement also adds the newer rows of the other buckets. The first version therefore allowed 64
interruptions at which more operations remained than before the announcement. A model tester rewrote urgent rows at 400 KB/s on the slow link. Each round then lasted as long as
the urgent rows took, a whole checkpoint needed 140 to 180 s, and a client that renewed its token every 90 s got none in 300 s, because a reconnect resets the count. Now:

- After an interruption, the remaining buckets get as much time as the urgent rows took. That needs no state which a reconnect could lose.
- The limit is 20 s of such transfers instead of a count. One transfer counts at most 5 s, because the one that announces a bulk update is long and harmless. Neither number is tuned.

In one run of the tester's scenario, all three clients then had a whole checkpoint within 40 s, and further ones about every 40 s.

Not interrupting while a confirmation is due was rejected: the gateway knows answers by user, so one device's edit would delay the urgent rows of the user's other devices.

**A limit that the same tester found.** An SDK with an unconfirmed edit does not apply a whole checkpoint, and discards it at the next announcement. If that checkpoint
changed the rules, and the answer to the edit arrives late, the next partial checkpoint mixes old and new rows. The gateway cannot see what a client has applied.

## Buffers

Node SDK 1.1.1, three nodes on a shared machine, 20,000 parts of 1 KB (10 MB compressed), `tc tbf` at 2 Mbit/s with a queue of 200 ms, BBR. Single runs of about 20 to 400
urgent rows each. The figures are the longest delay from the insert to the row in SQLite.

| Path | HTTP | WebSocket |
|---|---|---|
| Partial checkpoints off | 35 to 39 s | 38 s |
| Direct, first download | 0.38 s | 0.38 s |
| Direct, all parts repriced | 0.47 s | 0.60 s |
| HAProxy 2.6 with the kernel's defaults | 7.9 s | 0.87 s |
| With `net.ipv4.tcp_notsent_lowat=32768` | 7.2 s | 0.84 s |
| With `tune.rcvbuf.server 32768` | 3.1 s | |
| With both | 1.3 s | |
| With the sysctl and `tune.rcvbuf.server 65536`, as shipped | 1.5 s | 0.87 s |
| With `tune.rcvbuf.server 32768` and `tune.sndbuf.client 65536` | 1.3 s | |
| A relay in Node.js that paces the bytes and limits no buffer | 3.1 s | 0.87 s |

`tune.sndbuf.client` was not shipped, because it also limits the data in flight, and so every client's bandwidth. HTTP has no acknowledgement from the client, so the gateway
cannot see a proxy's buffers. Pacing by the rate of TCP acknowledgements was considered and not built: it learns the link's rate only after those buffers have filled.

Each of the gateway's two limits by itself, on the direct path:

| Without | Longest delay |
|---|---|
| Nothing | 0.38 s |
| `TCP_NOTSENT_LOWAT` of 32 KiB | 2.4 s over HTTP |
| Lines of 32 KiB instead of 384 KiB | 0.81 s over HTTP, 0.92 s over WebSocket. Behind a proxy, the ten lines that an SDK allows in flight would take about 7 s (computed) |

The small lines cost 10% more bytes over HTTP (9.98 against 9.07 MB), and a first download over loopback takes 2.0 to 2.3 s instead of 1.1 to 1.4 s. Sizing lines by
each client's bandwidth was not built, because clients could then not share cached pages.

## Checks

The benchmark ran shortened versions of two workloads with two stream shards and `--partial-checkpoints`, on an overloaded machine, so their timings were invalid.
`migration-under-faults` had 800 tablets and 150 partial checkpoints, and ended before the re-snapshot that it expects. `random-faults` had 50 tablets and 180. Neither had a violation.
