# Listing stale clients

## Problem

A model tester who acted as support staff could not find the tablets that lack recent data. `client inspect` needed a user ID, lost its history at a restart, and said
"Every connection is current" 23 s into a download of 40 s, because `current` meant "handed to the socket".

## Where the entries live

Only the last option was built, so the figures of the others are estimates.

| Option | Why not |
|---|---|
| The metadata's log | Every node rewrites its copy after a change, and 400,000 clients with one-hour tokens change 110 entries a second |
| A store partitioned by user, with copies | It survives the removal of a gateway, but needs placement and hand-over of its own for data that can be recomputed |
| Each gateway's heap, and a file | About 300 bytes an entry. Clients move, so each gateway would come to hold 120 MB, and the heap is already budgeted |
| **A RocksDB database on each gateway, merged by the query** | Chosen. A removed gateway takes its offline clients with it |

A moved client leaves an older entry behind. Merging whole tables would move 6 MB per gateway and page, so a page reads only the head of each index and then looks those clients up
everywhere. Gateways delete superseded entries with the same lookup. A notification at each connect would be cheaper, but a restarting gateway misses exactly those that concern it.

## What counts as received

The SDKs acknowledge nothing over HTTP. The kernel's acknowledged bytes are the best evidence, and a proxy falsifies even those. With the Node SDK behind a loopback proxy limited to
150 kB/s, and a slice of 8 MB, samples 5 s apart showed `waiting_for_client`, then `in_transit`, and then one sample on each transport in which the kernel had no unacknowledged
byte while the SDK had not synced. So `client inspect` says `possibly_in_transit` for as long as `PeerBufferEstimator` allows a proxy, at most 105 s. The list uses only the acknowledgement,
because otherwise every client that syncs and disconnects at once would be listed as never synced.

- "The socket is empty" alone never holds for a busy client on a long link, hence the awaited byte count in `DeliveryProgress`.
- A client that syncs and disconnects within one interval has no sample. Its close arrives as a read while the socket is open, so the first checkpoint is sampled there.
  A client that resets its connection before its kernel has acknowledged the checkpoint still counts as never synced: 1 of 50,000 that reset at once.
- Wrong first design: limiting `syncedAt` to a stalled stream's time when the entry is written. A client that stays behind after the stall would then have lost the stall from its age.
  The tracker applies the limit when it samples.
- A model tester found two ways in which a client looked too fresh. A download repeats its checkpoint when it replaces a resume marker, which reset the checkpoint's time (`AnnouncementTimerTest`).
  And a gateway that restarted during a re-snapshot took the stream's lag, which a scan leaves near 0; it now dates the last checkpoint by the `HeadTimeline` (`LaggingStreamsTest`).

## Measurements

Three nodes with 1 GiB of heap and the load generator on eight cores of a shared machine; one run each. 400,000 clients connected once over HTTP.

| Case | Result |
|---|---|
| All 400 pages of 1,000 | Each client once; median 19 ms, maximum 167 ms |
| After 18,000 of them had reconnected to one gateway | The other 382,000; at most 217 ms for a page that skipped the old entries |
| Disk | 12 MB for each gateway's 133,000 entries, whose texts are similar |
| One gateway with 18,000 current clients and about 130,000 offline entries | 0.97 CPU seconds a minute in the list's threads and RocksDB's |
| The same with the stream paused, so that entries are rewritten | 1.7 CPU seconds a minute |
| Heap for each connected client | 273 bytes in the new classes; about 500 with map nodes, the pipeline's context and a short `appMetadata` |

The machine allowed 20,000 file descriptors a process, so 80,000 connections were not run. Scaled linearly, they cost at most 7% of a core, 13% during a stall, and 40 MB.
A checkpoint's write gains one clock read and one volatile store; the rest runs on other threads.
