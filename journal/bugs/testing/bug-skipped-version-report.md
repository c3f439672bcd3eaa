# A fault test reported a skipped version of a row

Seen by an independent model tester in 1 of 44 runs with damaged spools, and traced by another. No write was lost: the tester's checker was wrong.

**Symptom.** A client received `seq=4634` of an account and never `seq=4061`, with no MOVE in between and no re-snapshot in the event history. No other check failed. The run's files were not kept.

**Cause.** A storage page covers 2,048 entries, and had one MOVE for all versions that it omits. If its last entry was omitted, that MOVE came last, after the PUTs whose earlier versions it stands for.
The checker judged each PUT before it had read the MOVE. The gap of 573 steps was about 2,063 operations of that workload, which is one page.

The tester forced each of the three possible explanations on real processes:

| Explanation | The checker's reports |
|---|---|
| A backlog that ends at a page's boundary, with no fault | Only the skipped version, 20 to 83 times and with gaps of 534 to 588 steps, in 3 of 4 runs. None if the backlog ends within a page |
| The source omits events | 150, and also 324 checkpoints that are no state of the source or split a transaction |
| A re-snapshot whose leader loses its disk before it stores the event | None, because the next leader records the event |

Only the first gives that report and no other. Without the original record, this is a match of signatures and no proof.

## The same test's re-snapshot

Two runs re-snapshotted with `RESUME_TOKEN_EXPIRED`. That is a fault of the test too: an earlier step had damaged the live file of the one spool that the test meant to leave intact.
Nothing reads a spool while its stream is paused, so all three reported `SPOOL_DAMAGED` only at the resume. A directed script repeated it in 3 of 3 runs, and its control in 0 of 2.
The re-snapshot was visible, as P5 requires. Until the resume, status said that the damaged spool held the position.
