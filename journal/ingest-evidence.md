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
[read-time-images.md](read-time-images.md) has the construction that replaced this argument.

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
The exclusion of a rejected spool from changeovers has no such proof: `triesOtherSpoolWhenNewLeaderFindsRedeliveredEvent` passes 20 seeds with and without it, now that only
the spool which delivered the mismatch is rejected.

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

Not measured: the reader's 2 ms between small fetches, which the model's round trip already exceeds and whose cost is the source's CPU; the 30 s for which a segment outlives
its streams; the handover's timeout; and the periods of flushes, copies, heartbeats, probes and purges, which pace I/O and decide nothing.

## Tests that depended on their seed

The scenarios now run several seeds, which showed:

- A stream noticed stuck readers only at its doubled timeout, in 3 of 10 seeds. That was a fault of the system. It now asks again after each second of silence.
- The model let a spool that refuses reads answer one that was already waiting, with an event that its open cursor had repeated. No stream can detect that, and the docs now state the assumption.
- One scenario assumed that a bump returns within 100 ms, and one that a planted defect shows with every seed.
- A restore under an idle stream undid six bumps, which the readers' eight now outran, so no new epoch was needed. It now undoes five minutes of bumps.
- The scenario with two histories expected a re-snapshot while one spool stayed down. That spool now returns.
