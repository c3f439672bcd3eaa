# The checker and the load generator

## Problem

Every benchmark must check every answer, at 400,000 tablets with about 1,000 rows each. Rows per tablet would be 400
million entries, and a log of all lines for an offline check would grow by over 100 MB/s.

## Choices

The alternatives were rejected on paper, not measured.

- **State.** One append-only history per owner, shared by all its readers; base documents are computed. A tablet is one
  position per bucket. A checkpoint is right if some commit index matches all its buckets and its memberships. Several
  can match, because an insertion and a deletion restore a state, so the checker keeps the lowest and asks "does a
  matching index at or above N exist" for early answers and convergence. An additive hash of rows was rejected because
  it cannot name the wrong document or see a repeated operation.
- **Order of evidence.** One thread per process takes the queued observations, then reads the commit order linearizably,
  then checks. Without that read, an early answer goes unnoticed whenever the commit order arrives late. Comparing times
  does not work across machines.
- **Identifying a write.** Each batch sets a tag field that the commit order records. That allows bulk writes and blind
  retries; `findAndModify` per write would not.
- **Sharding.** Every process draws the whole fleet's arrivals and keeps its own, so skew does not depend on the count.
- **No initial download.** One probe per rule set learns bucket names and a checkpoint ID while the source is quiet. Other
  tablets resume from that ID and trust their first checksums. About 50 per process still download everything.
- **Random faults wait for recovery.** The first version had a fixed schedule with gaps shorter than a JVM start, which
  would keep the cluster down and check nothing. Each group now waits for a status without problems.

## Evidence that it can fail

`DefectDetectionTest` sends the lines that each defect would produce. `CheckerOracleTest` compares 2,000 random histories
with an oracle that stores all rows. Its two disagreements were both the oracle's: received versions bound the index from
below, and a REMOVE has no version, so it does not.

Six defects were also compiled into a private copy of the service, once, and run for 5 s with 60 tablets and 313 edits:

| Defect | Violations |
|---|---|
| A request is answered by any observed bump | 17 `no_early_answer` |
| A request is answered at once with the head checkpoint | 44 `no_early_answer` |
| Every 200th change is skipped | 9 `whole_checkpoints` |
| Every 200th change is applied twice | 11 `exactly_once_in_order` |
| Every 10th PUT is delayed by one checkpoint | 5 `whole_checkpoints`, 8 `no_early_answer`, 2 `exactly_once_in_order` |
| Every 200th PUT is delayed by one checkpoint | 1 `final_convergence` |
| One REMOVE in 20 is omitted | 13 `whole_checkpoints` |

A late operation shows only if the same tablet receives a later change, or an answer, before it.

## First runs

All on a shared machine with a load average of 100 to 200, so every run was `invalid` and has no usable latencies.

- The peak workload at 1% (4,000 tablets, twelve streams, 15 s): no violation. Generator and coordinator used 1.06 cores,
  with a cold JIT.
- 103 random faults of all 16 kinds in three runs: no violation and no unplanned exit. A run made 42 faults in 600 s.

## Not measured

The generator's cost per tablet at full scale. If it is the limit, look first at the commit order: every process reads
and decodes all of it, and a filter by owner in the simulator would remove that. Next are the allocations per checkpoint in
`BucketMatcher` and the lock around each histogram.
