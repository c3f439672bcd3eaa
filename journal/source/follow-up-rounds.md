# The writer follows a bump with its round

**Problem.** [The check after every bump](check-after-bump.md) [doubled a confirmation](../measurements/cost-of-fixes-0.7.md) on DocumentDB. With K for the key queries, W for a write and D for a delivery to the stream's leader,
release 0.6 took K W D, and the fix K W D K W D. A round that took over 250 ms also made [every stream read the source itself](../measurements/release-0.6-at-scale.md).

## The limit is W K W D

| Step | Why it can neither be omitted nor overlap the previous one |
|---|---|
| Bump n | It is the only position in the change stream that is known to follow the request (P3) |
| The key queries | A `$out` and a later write can fall between an earlier query and n (P2) |
| Bump m | The query can find a key that was inserted again. Only an event that follows the query shows that the stream has seen that insert. Its acknowledgement also shows that the queries reached the primary |
| One delivery | That of n overlaps the two steps after it. The listing runs beside m |

The round *before* n proves nothing that the one after it does not, unless the rules can select a collection that does not exist yet. So it remains only for those rule sets.
That is one write more than release 0.6, **so its latency cannot be reached with P2**, unless a write costs nothing.

These shorter orders were rejected by reasoning:

| Option | Why not |
|---|---|
| Queries before and after n, and no m | `$out` inserts the same key again, so both find it |
| Send m beside the queries, and accept them if they do not see m yet | It needs the order of visibility to be that of the change stream. A1 does not say so, and PostgreSQL does not promise it for concurrent commits |
| Let an update of any indexed key replace the query | The listing must follow that event, which takes a further bump to show. A cold collection still needs its query |
| A `find` instead of `distinct`, or one union | The simulator's router makes the same two calls for either, and [a union is slower](rounds.md#at-the-full-peak) |
| Several bumps in flight | It would shorten the wait for a bump, but writes of one document queue behind each other's commits. Not measured |

## Decision

After a bump with checkpoint requests, the writer adds a round request for each of their streams itself, the *follow-up*. Each report names the last bump that was acknowledged before its round started. Both need feature level 7.

| Question | Chosen | Rejected |
|---|---|---|
| Which expectation must be listed? | The one that the stream had at the covered event | The one at m. After the listing, a rename can replace the truncated collection, and a delete in the new one can make the expectation equal to an older registration. `FollowUpTest` has that history |
| What does the second bump carry? | A round request for each stream | One stamp for all. The spools send a bump at once only to the streams that its stamps name, so the others waited for their next fetch; see the measurements |
| How is the followed bump named? | By epoch, counter and nonce, and only if the connection has not changed since it was sent | By its counter or nonce alone. A restore repeats the first, and a duplicate the second |
| Whose keys are read? | Also those of streams without a request, if that adds no query | Only the requests'. Every other stream would ask for a round for its data every 50 ms |
| Does the next bump wait for the round? | If the last round was shorter than the last write | Never. Under load a request then waits for half a write, its own, one that has started during the round, and m: 3.5 W instead of 2.5 W + 1.5 K |
| A follow-up for an expectation that the round before the request has not listed | None | Always one. It reads the same registrations, and doubled the rounds in a series of new collections, so that 12 of 100 seeds of `UnreportedChangeTest` missed their limit |
| An overdue round | Ask again after 250 ms and the last barrier's round trip. Requests of all streams share one round | The stream's own check, whose four commands and barrier are no faster on a slow source. It remains for a stream whose last round has failed, as that of a queue does |
| A lagging stream's check in advance | Only if no report has covered it since the previous poll | Always. The follow-ups are in the backlog directly behind their bumps |

`TruncationDetector` stays, because it finds removals that spare the reference key. The nonce's completion bit stays for shards of release 0.6.

**Cost.** The standby takes over a request whose bump is slow, but not a slow follow-up. If the writer fails between the two bumps and no further request arrives, the stream asks for a round after 250 ms.

## Measurements

Latencies are in ms.

**A tenth of the peak, with the first version.** `peak.yaml --scale-down --cold-data 0 --hot-data 0.1`, 30 s after 40 s of warm-up, seeds 7001 to 7003, alternately with its parent commit on a quiet machine. No run had a violation.

| | p50 | p99 | Stage `check`, mean | Sentinel writes a second | Cores |
|---|---|---|---|---|---|
| Before | 40.7; 39.7; 39.2 | 70; 62; 66 | 18.8; 18.0; 18.1 | 200; 208; 208 | 4.3; 4.2; 4.2 |
| One stamp for all streams | 34.1; 34.1; 33.0 | 54; 54; 56 | 19.9; 19.7; 19.5 | 141; 142; 140 | 3.9; 3.9; 3.8 |

The round and its wait took 7.4 ms and a write 3.9, so `check` was 8 ms too long. The spools did not know that the second bump concerned the stream. `SharedReadTest` failed for that reason too.
**The corrected version was not measured at a tenth.** Without those 8 ms it would take about 26, against 19 in release 0.6.

**A slow source.** Three nodes on six busy cores, one collection, 20 edits a second for 10 s, and a simulator whose writes take 200 ms. The builds alternated, and "before" is 36254ada.

| Twelve streams | p50 | p99 | Listings a second, of which 12 are polls |
|---|---|---|---|
| Before | 1,006; 978; 1,031 | 1,287; 1,265; 1,338 | 46; 46; 46 |
| After | 592; 600; 625 | 784; 742; 763 | 23; 20; 20 |

With one stream, one run each had 859 / 1,010 before and 551 / 702 after.

**Writes that outlast `source.operation_timeout` are still multiplied.** They take effect, but without an acknowledgement there is no report, so every stream checks the source itself. With writes of 1.5 s, one run each had
4,979 / 5,770 and 41 listings a second before, and 3,890 / 4,979 and 36 after. A longer timeout for bumps needs a second client for the writes and rounds, and would slow the detection of a frozen primary. It was not built.

## Tests

`FollowUpTest` counts the bumps, rounds and checks, and arranges a `$out` at each step. The defect `REPORT_NAMES_BUMP_DURING_ROUND` gives a mixed checkpoint there and in `RandomRoundTest`.
`TruncationDuringScanTest` assumed that a snapshot is committed before its first read, and now waits for that. Three other scenarios assumed that no keepalive interleaves with their first step, which failed for some seeds. They now wait for the gap between two keepalives.
