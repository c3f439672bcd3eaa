# The peak against MongoDB

**The peak does not hold on three members of 8 cores, and the readers' cursors cost more than the target of 80 µs per write.** Half of its writes, with all
its clients and edits, held for five minutes. [Performance](performance-0.2.md#mongodb) has that run. Every figure here is a single
measurement on MongoDB 7.0.34, on virtual machines with a tunnelled network, with a tenth of the hot documents and a 400 MB oplog.

## Why the readers fell behind

In the first run with spools the primary executed 22,900 writes/s, the readers received 7 to 8 MB/s, and they ended 70 s behind. A probe then sent the readers' `aggregate` and
`getMore` commands during the peak's writes, and read its server thread's CPU time from `/proc`.

| Cursor on a backlog | Events/s | Server thread, µs per event |
|---|---|---|
| On the primary, from its own or another machine | 8,700 to 9,500 | 40 |
| On a secondary, from its own machine | 20,000 to 30,000 | 28 to 38 |
| The same without `$match`; without post-images; without both | 27,000 to 43,000; 40,000; 60,000 | 22 to 31; 21; 14 |
| On a secondary, from another machine, during 20,000 writes/s with clients | 12,000 to 14,000 | 40 to 46 |

1. **On the primary, the cursor's one thread got a third of a core**, because it competes with dozens of writers. A reply of 2,000 events took up to 590 ms,
   so the readers' 2,800 came close to the read timeout. Readers now prefer different secondaries, and size batches to a quarter of the timeout.
2. **One cursor alternates between the server's thread and the transfer.** A cycle of 2,700 events took 190 ms, of which the thread ran 113. Batches of 500 were no
   faster, and in 28 of 30 stack samples the reader was waiting for its socket. With only the first change, a run at 20,000 writes/s therefore fell behind, without one timeout,
   and was aborted. The driver has no exhaust cursors, and the server refuses a second `getMore` on a cursor in use.

We had suspected post-images that leave the cache. The lagging readers' member read 7 pages/s from disk.

## Splitting a cursor

After 2 s of backlog a reader opens two cursors that divide the keys by `$toHashedIndexKey`. Both deliver the sentinel's events, and one is passed on only when
it is next in both, so no checkpoint depends on the order of tokens. Between them, tokens restore the unsplit order, which streams compare by digest.
`SplitCursorIT` checks that on a real server.

The split is costly, which is why it is not permanent. On one machine, half of the events cost 56 µs each, against 34 unsplit, so each thread gains only a fifth;
the rest of the gain is the overlap with the other cursor's transfer. Simpler hash conditions cost 47 to 50 µs, but lose the events that name no document. Excluding a collection with 40% of the writes cost 42.
The split readers recovered from a stall of 12 s in about 25 s at 15,000 writes/s, which suggests a limit near 20,000. The first version joined the cursors after 2 quiet seconds,
did so during that stall, and had to split again. It now waits 20 s.

In the five-minute run the four cursors cost 145 µs per write. Two unsplit cursors already cost 56 to 92 µs per write here. To get below 80 µs at the peak, the readers would have to drop `$match` (about 5 µs each, and an oversized event in any collection
would stop them), or only one of them could fetch post-images. Neither was built.

With the same load, the twelve cursors of f8019b9 fell behind on the primary from the start, and nine streams lost their position after three minutes. No run tried the split readers
above 15,000 writes/s, or unsplit ones below it.

## The replica set alone

Thirty writers send the peak's writes in batches of 50 ms, and 833 single edits a second. No service runs, and the probes above ran at times.

| Members | Result at 30,000 writes/s |
|---|---|
| Default | 7,600/s, with f8019b9 attached. Eviction at 5% dirty cache took about three cores on each secondary |
| Dirty limits of 60 and 75%, 5 s of snapshot history, no retryable writes | 260,000 to 380,000 writes queued for most of three minutes; it caught up in the fourth |
| Also pages of 1 MB, an uncompressed journal, no release of heap, and 12 write tickets; just started | About 12,000/s for a minute, then 26,000/s |
| The same, warm, with 128 tickets | Held for 90 s. The median write rose from 30 to 280 ms, and the primary was 84% busy |

- **We expected a write to cost 81 µs**, as in large batches on one server. Scattered updates in small batches cost the primary about 200.
- In the second row, writers slept on a locked page for 44 s per second, while four pages a second were evicted by force for 170 ms each. With pages of 1 MB they slept 1.6 s per second.
- We guessed that fewer tickets would end that contention. The queue for tickets then left cores idle. The last row changed the tickets and the cache's age together, so the gain of each is not known,
  nor that of the journal's and the heap's settings.
- A member was slow while its heap grew, by 70 to 115 MB/s. Page faults on these machines are the likely cause.
- Writes stalled for several seconds twice, 300 s apart, which is the period of MongoDB's session refresh. That cause is not confirmed.

A member held 6 GB after loading 3.8 GB of documents, and 10 to 13 GB from then on.

## The instruments

One relay reads the checkers' commit order from a secondary. It asks for no post-images and remembers the few fields that an update's event omits. Its cursor took 22 µs per event
with a `$match` on the collections and 15 µs without, so the relay filters by itself. At first it published commits only on reaching its marker, so checkers received nothing while it was behind.

`mongod` names each connection's thread, so `/proc` and `$currentOp` give the CPU time by `appName`, sending included, for 1 to 3 µs per write.
The profiler was not tried: it writes a document for each `getMore`.
