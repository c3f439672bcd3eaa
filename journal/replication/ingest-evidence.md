# Ingest: evidence instead of timers

## Problem

A review of 0.2.0 found that a foreign write to the sentinel lost events silently, that read-time images made 3 of 6,074 answers early, and
that four heuristics caused re-snapshots and stalls which a copy of the events could have avoided. All figures below are from the simulation,
in virtual time. Its network delays one message in a hundred by up to 400 ms, so only the differences between rows mean anything.

## A unique address

The recorder started a segment at any sentinel event. A foreign write repeats an identity, so a stream left the first event for the second and
skipped everything between them. `ForeignSentinelWriteTest` failed 105 of 160 cases.

| Option | Verdict |
|---|---|
| Mark the break in the reader that sees both events | Not enough: a reader that opens between the two sees only the second |
| Let the stream compare tokens | Tokens of one event differ between cursors on the simulator |
| Start a segment only at the resume point's event, or after one successor | Excludes a single repeated identity. With read-time images, 4 of 3,000 runs with spools still violated P1 |
| The same, after eight successors | Chosen: 0 of 3,000. A reader that opens at the present loses eight bumps, which it requests at once |

With read-time images, several events in a row can each carry the next bump's counter, which looks like a valid chain. No reader can prove that a chain is
not shifted while bumps continue, so eight successors make this improbable, not impossible. A stream's own cursor has the same exposure when it starts at the present.
Before the change, 4 of 300 runs with spools failed and none without. The one violation that was examined was an event applied twice; the review's early answers themselves were not reproduced.
[read-time-images.md](../source/read-time-images.md) has the construction that replaced this argument.

Files of 0.2.0 do not say whether a segment's first event is a rollover or a repetition. A new header therefore ends with a flag, which 0.2.0 ignores, so it needs
no feature level. A file without it is entered at its first event only if another file has the same record, token included. That holds for every rollover.
It fails for a reopened cursor on a source whose tokens differ, where the stream then needs its own cursor.

## Deleted

| Mechanism | Fault | Replacement |
|---|---|---|
| `ReaderPriority` | It held streams and copies back whenever the source was slow | The node's background budget, which has only local signals |
| The jump of a reader that was 500 bumps behind | It jumped to a spool that had opened at the present, so nobody read the gap | A reader skips only what its own spool holds |
| Resuming at the furthest segment | The same gap after a restart, once later segments had been copied | Resuming at the first gap |
| The re-snapshot after 10 s without a spool | A restart takes longer | `SPOOL_AWAITED` |
| The adaptive changeover, from 3 to 24 ms | No gain: constants of 3, 10 and 24 ms had a median of 50 ms and a p90 of 240 to 250 ms | 10 ms |
| The pause of 5 ms between polls of a head | No gain: 4,773 calls with it and 4,823 without, at fewer than 50 bumps a second | None |

`IngestLivenessTest` fails for 3 of 3 seeds when the first gap, the wait, the handover, the handling of read errors or the report of a full disk is disabled.
The first test of the exclusion of a rejected spool from changeovers passed 20 seeds with and without it, because the other spool usually answered before the
changeover. In `doesNotChangeOverToRejectedSpool` the other spool takes 450 ms for each read. Without the exclusion, 9 of 10 seeds do not catch up within 30 s.

The wait has a cost. After a restore from backup, a cluster of three with one node down stalls until that node returns or an operator acts.

## What each remaining timer gains

One stream gets 50 writes and checkpoint requests a second for 30 s, with five seeds. Each row disables one mechanism.

| Mechanism | Fault | With it | Without it |
|---|---|---|---|
| Changeover after 10 ms | The readers pause in turn for 1 s | p90 230 ms, p99 630 ms | 460 and 1,040 ms |
| Changeover in a backlog after 500 ms | The spool pauses during a catch-up | p99 1.2 s | 2.8 s |
| A reader is stuck after 5 s | Both readers' cursors deliver nothing | p99 6.1 s | No answer |
| A stream asks about the readers after 1 s | All three spools' cursors deliver nothing | p99 11.7 s | No answer |
| A stand-in continues for 3 s | A reader pauses for 1 s every 2 s | 1 cursor opened | 20 |
| A reader lags from 2 s on, and skips what its spool has copied | One cursor falls 8 s behind | Its lag ends at 0.1 s | 7.8 s |
| The timeout of a silent cursor doubles | Each new cursor takes 5 s for its first event | p99 9.5 s | No answer |
| Retries back off to 250 ms | The source is down for 10 s | 113 attempts | 2,608 |

The next rows are counts for three spools in 60 s of the same load, as the mean of three seeds. A period cannot be absent, so "without" means a period of 1 ms.

| Mechanism | Measure | With it | Without it |
|---|---|---|---|
| A segment is kept for 30 purges after it last grew | Bytes written | 759 KB | 940 KB, because the copy of the latest segment is deleted and starts again |
| Flush every 100 ms | Writes; bytes written | 1,389; 759 KB | 7,300; 1,686 KB |
| Copy every 100 ms | Requests for offers | 802 | 4,562 |
| Heartbeat every 100 ms | Heartbeats | 3,600 | 359,994 |
| Sync every second | Syncs | 183 | 1,387 |
| Purge every second | Bytes written | 759 KB | 3,784 KB, because 30 purges then last 30 ms |
| Read the sentinel every second | Reads | 119 | 9,663 |
| A stopping node waits for a copy | The stream answers after its only spool has stopped | 3 of 3, after a wait of 2.2 s | 0 of 3 |
| That wait ends after 10 s without progress | Time to stop while the peers' disks are full | 10.1 to 11.0 s | Not stopped after 300 s |

These counts show that each period saves work. They do not show that its value is the best one.

The last timers each bound a wait or a loop. Their rows are the medians of five seeds, with one stream and three spools.

| Mechanism | Measure | With it | Without it |
|---|---|---|---|
| A spool holds a request for 250 ms | Calls in an idle minute | 818 | 14,471 |
| It checks its requests every 20 ms | Mean time until a write that closely follows a bump is logged | 82 ms | 459 ms |
| The router's calls time out after 0.5 s | Time to an answer while all spools are paused | 2.5 s | None in 120 s |
| Other calls time out after 3 s | The third spool's delay after 20 s in which 5% of the calls are lost | At most 1 s | It copies nothing more in 120 s |
| A peer counts for 1 s after its last heartbeat | Time until the third spool stands in for a paused reader | 1.0 s | Not in 120 s |
| A reader with full memory or an empty batch waits 2 ms | Attempts in 5 s with full memory | 4,342 | 882,628, with a wait of 10 µs |
| A misconfigured source is tried every 2 s | Failed logins in a minute | 87 | 604 |
| A cursor that is not verified reads the sentinel every 2 to 250 ms | Reads in a minute in which no node writes the sentinel | 792 | 13,508 |
| That interval starts at 2 ms, not at 250 | Mean time to an answer after the source closes the cursors | 42 ms | 57 ms |
| A segment ends after 60 s | Reads of the disk when a leader starts after an idle hour | 91 | 4,274 |

The simulation does not contain the task that compares a node's spool with the placement every second, so that was measured once with real processes. A node could not load its spool, the other two nodes were killed, and the cause
was then removed. The spool wrote a new file after 1.0 s with the task, and not within 40 s without it. With a metadata quorum, it took 1.1 and 1.5 s, probably because a change of the metadata runs the same comparison.

The write rate in status is a moving average, on which no decision depends.

## Deleted in 0.4.0

| Mechanism | Why it was not needed |
|---|---|
| Separate periods for full blocks (50 ms), partial blocks (200 ms) and copies (200 ms) | One flush writes everything. The spool then needs no clock, and a failed write shows in the file's length |
| 200 ms between the probes of a stream's own cursor | One probe is in flight, and a spool that cannot take over holds it for 250 ms |
| 250 ms between a reader's repeated barriers | Requests with one nonce merge, so each heartbeat can repeat them |
| A reader is unhealthy after 500 ms | Liveness and the lag describe the same wait |
| The first 500 ms, in which silent peers counted as live | A peer starts with an assumed heartbeat, which expires like any other |

## The 2 ms between a reader's small fetches

The spacing showed no gain. It was measured at 3,000 writes/s on a loaded machine, alternately. Three nodes used 3.15 and 3.01 cores with it, and 2.99 and 2.89 without.
The simulated source used 3.16 and 2.44, against 2.66 and 2.68. One cursor on MongoDB 7 made 273 to 438 fetches a second with it and 276 to 524 without, after a first
interval with about 790. The server's CPU time for each write was 765 to 834 µs with it and 771 to 829 µs without. The majority commit point already groups the events.
A source that commits much more often than every 2 ms could show a gain.

It showed none at 20,000 to 60,000 writes/s either, and is deleted. [spool-latency.md](spool-latency.md) has those runs, and the fault that one seed of the simulation exposed without the spacing.

## Reproducing the re-snapshots of 0.2.0

With documents of 2 KB, `lagging-readers.yaml` passed on 36bac1b: the pause made the readers jump, but the streams were only 7 s behind and read the gap from the source.
The streams must also be held back by `ReaderPriority`, which happened only to a reply that counted as a backlog, from 1 MiB on. The workload now has documents of 8 KB at the
same rates, and again 1.1 times the write rate on each connection. Its crews are a quarter of the size, so that the clients receive about as many bytes as before.

| Build, one run each, cores not pinned | Readers' lag | Longest propagation | Re-snapshots |
|---|---|---|---|
| 36bac1b | 6.6 s | 25.9 s | All three streams, 9 s after the pause |
| c0bc2ce | 6.6 s | 7.1 s | None |
| With the simplified reader and files | 6.7 s | 7.6 s | None |

The machine was loaded, so all three runs exceeded the limit of 20 ms for the source's write p99, and the last two are rated `invalid`. They met every other criterion.

## Tests that depended on their seed

The scenarios now run several seeds, which showed:

- A stream noticed stuck readers only at its doubled timeout, in 3 of 10 seeds. That was a fault of the system. It now asks again after each second of silence.
- The model let a spool that refuses reads answer one that was already waiting, with an event that its open cursor had repeated. No stream can detect that, and the docs now state the assumption.
- One scenario assumed that a bump returns within 100 ms, and one that a planted defect shows with every seed.
- A restore under an idle stream undid six bumps, which the readers' eight now outran, so no new epoch was needed. It now undoes five minutes of bumps.
- The scenario with two histories expected a re-snapshot while one spool stayed down. That spool now returns.
