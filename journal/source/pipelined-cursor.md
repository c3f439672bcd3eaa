# One cursor on several sockets

## Problem

At the peak, the readers made up a source failover of 12 s at 1.55 times the write rate, which took 40 s. The events are about 35 MB/s, and one TCP connection of that network carries about 55 MB/s.
55 / 35 is 1.57, so the readers were at the limit of their one connection, and no work in the service could have helped. Four connections between the same two machines
[carried 131 MB/s](../replication/spool-latency.md#the-roofline), which is 3.7 times the write rate.

The same limit shapes the live path. With one fetch in flight, a batch holds what was written during the previous fetch. For a round trip r, that takes r / (1 - 35 / 55), or 2.75 r, and every later stage handles the whole batch.

## Options

| Option | Verdict |
|---|---|
| Overlap the fetch with the parsing and recording | Not enough. It reaches the connection's 55 MB/s: the rows for that total below gain 28% |
| Wire compression | Not built. The DocumentDB gateway does not negotiate it. On MongoDB, `compressors=zstd` in the URI already works |
| A smaller projection | Not built. The documents are about 85% of the bytes |
| Parts by a hash of the key, as on MongoDB | Not built. DocumentDB's tokens are opaque and differ between cursors, so the parts cannot be merged into the order of one cursor, which streams check by digest. Azure also does not document the operators |
| A cursor on the sentinel alone finds tokens, and further cursors read the intervals between them | Not built. It opens about 30 cursors a second, at an unknown cost on Azure, and gains nothing in an interval without bumps, such as the one after a restart |
| Each reader fetches half of the backlog | Not built. It gains at most a factor of two, and leaves events with one copy |
| **Send the next `getMore` once the previous reply has begun to arrive** | **Chosen** |

A server has finished a `getMore` before it sends the first byte of the reply, because the header has the reply's length. The open-source gateway stores the cursor's continuation before it returns the response
(`process_get_more` in `cursor.rs`), and drivers send a `getMore` through any pooled socket. So the server sees one cursor and the same commands in the same order, and does no further work. No token is compared.

The driver's API has no event for the start of a reply, and its sessions run one command at a time, while a `getMore` must carry its cursor's session ID. `DriverInternals` supplies both from the driver's internal packages.
Its Netty transport would have offered a public hook, but it moves every command to an event loop.

## What it must not break

- **The verification of sentinel events** needs a read of the sentinel that precedes the fetch. My first design missed that a reply which was requested ahead can precede that read. The cursor now reads ahead only within a verified run,
  and `ImageVerifyingCursor` takes the outstanding replies before it reads the sentinel again.
- **A slow link.** Replies that share a link delay each other, and the reader takes a long wait for silence. Their number starts at one, grows with each reply to six, and halves when one takes over 500 ms.
- **Azure's own build has not been tested.** If it refused such a command, the cursor would be reopened, and would not read ahead until its next new sentinel event. If it answered twice from one position, `RepeatDetector` would notice, because a batch has at most 4,096 events.
- **Memory.** Each reply has half of its former size, and no command is sent while the unread ones have five times that.

## The cursor alone

A throwaway program ran the simulator, a relay and one shared cursor in one JVM on six cores. The relay added a round trip of 3 ms, and limited each connection to 55 MB/s and all of them to a total.
Runs with and without the read-ahead alternated. Both had the new batch size. The backlog was 360,000 events of 1.1 KB, and every run checked their order.

| Total, MB/s | One reply at a time, events/s | Pipelined |
|---|---|---|
| **131** | 37,500; 36,800; 37,600 | **109,400; 112,200; 112,900** |
| 1,000 | 37,800; 37,700; 35,400 | 191,100; 165,000; 186,600 |
| 55 | 36,500; 37,100; 37,500 | 48,000; 48,100; 47,800 |

With 30,000 live writes a second and a total of 131 MB/s, for 5 s each:

| | One reply at a time | Pipelined |
|---|---|---|
| From the start of a write to the cursor's caller, p50 in ms | 28.1; 23.9; 21.3 | 13.3; 12.0; 9.4 |
| The same, p99 | 69; 82; 55 | 58; **128**; 28 |
| The batch of the median event, in events | 541; 451; 421 | 180; 180; 150 |
| Fetches a second | 56; 62; 71 | 175; 163; 211 |

The cost is in the last row: on such a link the source answers three times as many commands, and the spool sends more and smaller messages. A reply below 64 KiB is not overlapped, so a fast link or a low write rate changes nothing.

## A failover at the peak's write rate

`full-writes-streams.yaml` ran on one quiet machine of 32 cores without its three second versions, with `connection_mb_s: 55`, 8 GB of retention and a `source_failover` of 12 s. The builds alternated, and no run had a violation or a re-snapshot.
The benchmark rated five runs invalid and one failed; that workload limits the p99 to 50 ms, and the windows with the failover count.

| | Before | Pipelined |
|---|---|---|
| Seconds from the failover's end until the median confirmation stays under 300 ms | 23; 18; 17 | **6; 6; 6** |
| The highest median of `delivery` in one second, in s | 5.4; 5.3; 5.1 | 0.04; 1.2; 0.04 |

The application's repeated writes kept the simulator saturated for those 6 s, with a median write of 170 to 440 ms, so the source now sets that time. The proxy adds no round trip, and the steady latencies did not change.

## At the full peak

In one run on many machines, the readers were current about 20 s after the source had recovered from its failover, and all streams about 10 s later. A reader fetched up to 75 MB/s, and about 30 to 50 MB/s on a machine that was 90% busy.
After a restart of all nodes, the streams were the limit. Nearly all read their backlog from one spool, because a stream with a backlog never changes over. In a throwaway program on a busy machine, twelve streams cost a spool about 0.95 cores for each multiple of the peak's
write rate: 55% to decode each block once for each stream, and 45% to compress the replies. Dividing those reads between the readers, and sharing the decoded blocks, were not built.

## The workload with lagging readers

`lagging-readers.yaml` limited each connection, which would no longer have made a reader lag. It now limits each node's connections together. One run of each build on six cores had no violation and no re-snapshot, and `delivery` reached 7.2 s against 6.7 s before.
The benchmark rated both invalid for the source's latency. The confirmations' p99 in the last 15 s was 733 ms, above the limit of 500, against 162 ms before. That was not repeated on a quiet machine.
