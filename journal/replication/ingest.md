# Ingest: two cursors and three spools

## Problem

Each stream had its own cursor. On MongoDB 7.0 twelve cursors cost 320 µs of server CPU per write, four times the write itself, and read
23,000 writes/s on 8 cores, against a peak of 30,000. The source's log lasts about 13 s at that peak, so a lost majority, an overload or
merely a slow source ended in a scan of everything.

## Decisions

**The reader verifies nothing; the stream verifies every step.** The first draft gave each reader a `PositionTracker`, so that a spool
was one verified sequence. That needs a persisted count and digest, a rule for rewinding when the set of collections changes, and a
second copy of the damage rules. Instead a segment is a verbatim record of what one cursor delivered, from one sentinel event through
consecutive ones. Reading a segment is then the same as reading a reopened cursor of the source, which streams already verify. A
redelivery is an overlap and a skip is a gap, and neither needs code. Restart, a wider filter, catching up from a peer and standing in for a
reader are all "start another segment".

**Only clean chains are stored.** A malformed sentinel or a skipped counter ends the segment. Streams then find no continuation, open their
own cursor and reach the existing verdict (`SENTINEL_DAMAGED`, `SENTINEL_GAP`, `RESUME_MISMATCH`). So readers need no metadata. The cost is a
less precise reason for a stream that is beyond the source's retention, which re-snapshots in either case.

**The digest is computed by the stream.** The plan was for each sentinel record to carry its predecessor, a count and a digest. Inside one
checksummed segment they cannot disagree with the events that they describe, and between segments only the receiver knows what it has
already applied. A draft in which the server skipped to the stream's count failed on paper: skipping a transaction of 10 GB outlasts any
RPC timeout. Now a new segment is sent from the last sentinel event, and the stream discards and compares the prefix. Usually that is a few
events. Neither scheme detects an event that one open cursor delivers twice after the point of changeover; nor did a direct cursor.

**Copies are byte-identical files.** A segment is append-only and named by a random ID, so the third spool, a returning reader and the repair of a
damaged file are one mechanism: offer the segments that hold missing counters, and fetch their blocks from an offset.

**Not all collections.** A cursor over the whole database would make coverage trivial. It would also store collections that no rule names, and let an
oversized event in one of them stop everything.

**A reply at every sentinel event.** Replying only at stamps of the stream's own rule set would save RPCs for small streams. But the other reader's head
would then look ahead all the time, and the stream would change over for nothing.

**The stream's own cursor keeps its `$cond` filter.** It is the only input during a rolling upgrade, when twelve unfiltered cursors would
take 360 MB/s from the source.

**No index in memory.** A spool of 100 GB has 6,400 segments and half a million blocks. Only segments are kept in memory; a search reads at most about a hundred block summaries.

## Wrong guesses

- A stream that had been paused for longer than a second counted as "its spools are silent" and went to the source, where its token had
  expired. A rejection by the source is now final only if every spool has answered that it has nothing, or after 10 s.
- With that rule, a reader that was merely behind counted as "might have it". After a restore from backup the re-snapshot then started more than 20 s late,
  which `SpooledInterleavingTest` showed. A reader that is behind now counts as having nothing.
- Streams that heard nothing for a second took the readers for stuck, and the third spool stood in for any reader that had timed out. A slow source so got thirteen
  more cursors. Now a reader reports whether it still gets new events, and one read of the sentinel tells a slow reader from a restored source. Asking
  only whether a reader was *behind* the stream lost a race with the batch that ended the silence. A lagging reader still jumps to its peer: that
  saves the source 500 bumps of events, and moves the reader to another server.
- With blocks of 1 MiB, twelve streams that caught up at once exhausted a heap of 192 MB. Each reply kept up to sixteen decoded blocks reachable, each block took two of G1's
  regions, and Zstandard's access to arrays blocked the collector. Replies now copy their events, blocks have 384 KiB, and compression uses direct buffers.
- A reader with a full disk counted as healthy, so the third spool copied nothing and read nothing.
- The coordinator placed spools by itself, and a leaving spool dropped itself. In a cluster without the ingest service, as in the cluster module's tests, a
  node could then never be removed. The ingest service now creates the record.

## Evidence

`RandomSimulationTest` runs the production spools, readers, copiers and cursors with crashes, power loss, erased and damaged disks, failing writes,
tiny limits, lost messages and readers that skip events. Seeds 1 to 4,000 pass. It finds three planted defects (an omitted event, a coverage
that is wider than the cursor's, an unverified changeover), and `IngestScenarioTest` a fourth (an unreported reopen).

## The reader's priority

`workloads/long-overload.yaml` (three nodes of one core, 120 s of overload, 80 MB of retention) caused five re-snapshots on 0.1.0 after 28 to 66 s. With spools it still caused five, after
150 to 183 s: the reader was one thread among dozens and fell behind the retention. With `ReaderPriority`, two runs had none.

## At the peak

Twelve machines, a tenth of the hot documents, 400 MB of retention. The two machines that held both readers and a majority of three streams were killed for 300 s. The spools grew by
12 to 13.5 MB/s and kept the position in every run. The trouble began when the machines returned.

| Run | After the return | Cause | Change |
|---|---|---|---|
| 1 | All streams re-snapshotted | The readers fell behind the retention. I blamed repair traffic | `ReaderPriority` |
| 2 | The readers lost their position every 20 s | Once the stalled streams advanced, gateways resent about 100,000 requests every second. Bumps of 1,024 stamps came at up to 500 a second, and parsing them saturated the reader | `LossDetector` resends only a request that a later one has overtaken. Reading a sentinel's ID no longer parses its stamps |
| 3 | Bumps stayed at 100 a second, but leaders kept stepping down. Aborted | RPC I/O threads were at 80 to 97%, in the feed's bucket index. 36 gateways resubscribed after each silence, and each abandoned subscription cost a pass over the index, which caused the next silence | The index is reverted to one set for each subscription. No test covers this load |
| 4 | No re-snapshot in the 150 s that followed. Catch-up at 30,000 to 70,000 events/s, with other streams up to 27 s behind | Machines were 55 to 87% busy with catch-up, partition copies and the tunnels | |

Run 4 continued with a rolling restart, one node every 25 s, although two streams were still over 6 million events behind. The first three nodes held a returned member and both readers. Three
minutes later every stream had re-snapshotted with `RESUME_TOKEN_EXPIRED`. **The cause is not established**, and the run was aborted before its final check. A rolling restart of a healthy cluster at the peak has not been measured.

Other runs that failed:

- With half of the hot documents, before both changes, leaders stepped down while the clients connected, and all streams re-snapshotted. It coincided with the shutdown of another cluster, and did not recur in two later runs.
- Behind HAProxy, before the index was reverted, the run collapsed ahead of its first fault. Six HAProxys shared each generator's six saturated cores, marked healthy gateways down, and the reconnections kept the cores saturated.
  Whether `fall 3` with `inter 250ms` is safe on cores of its own is unknown.
- Power loss needs disks of 8 GB on these machines. They filled in both attempts: on one node, storage grew to 5.4 GB and the Raft logs to 2.2 GB within 4 minutes of writes, three machine failures included. In the second attempt,
  74,637 `no_lost_answer` and `final_convergence` violations followed the stop of two nodes. No other check failed.

In the steady state the spools cost a hop and CPU. Single runs had a p99 of 112 ms on 29.5 cores, against 83 ms on 25.8 for 0.1.0, and the alternated runs at a tenth of the peak used 12 to 29% more cores. Those differences
include every other change since 0.1.0, and have not been attributed. Killing or pausing a reader that held nothing else did not raise the p99 of one generator's clients (184 and 163 ms, against 187 to 217, mobile links included).
