# Traces that blamed the wrong stage

## Problem

With the catalog check of 0.5.0, the stages no longer explained a confirmation.

| Symptom | Cause |
|---|---|
| The check's wait appeared as `evaluation` or `raft` | The leader recorded every fetched request at the next entry that answered any. A request that still waited for its check then counted as appended |
| `socket` had a p99 of 885 ms in a run whose confirmations had 171 | If a client already had the checkpoint when the answer reached its gateway, nothing was written. The trace took the write for that user's next edit |
| Clients waited up to 26 s after a node was destroyed, and the traces' p99 was 173 ms | A trace starts at a gateway that has the request, so it lacks reconnections. A request through the failed node has no trace, and was left out of the tail and of the service's own share |

## Decision

- The sequencer reports each request when it answers it. The time between evaluation and that moment is the new stage `check`, and the writer's reads before a bump are the stage `round`.
- A write to a socket carries the connection's previous checkpoint ID, and belongs to a request only if that ID is lower than the request's.
- The tail includes what the client measured outside the trace, as the stage `client`, above the median of its cohort. Without that median, the slowest 1% would be the clients on slow links.
  A confirmation without a trace counts whole.

`check` stays in the service's own share, although most of it waits for the source: it also contains sequencing and waits for scans.

On a busy machine, before rounds existed, `check` then had a mean of 17 to 37 ms in two runs, `evaluation` 0.2 and `raft` 1.4 to 3.3.

## The stage `raft` on MongoDB

Three runs of 0.5.0 on MongoDB had shown a p99 of 37 to 49 ms for `raft`, against 9, 15 and 127 for 0.4.0. MongoDB has no catalog check, so the guess was a second regression, or the disk that the source shared with the service.

**It did not repeat.** Both releases ran alternately on an otherwise idle machine of 32 cores, with three untuned members of MongoDB 7.0 and
`bench --workload workloads/peak.yaml --scale-down --no-pinning --cold-data 0 --hot-data 0.05 --warmup 25 --duration 25 --seed 6101`. No run had a violation. Times are in ms.

| MongoDB's files | Release | `trace/raft_ms`, p99 | Its maximum | Confirmation p99 | The bump's write, p99 |
|---|---|---|---|---|---|
| On the service's disk | 0.4.0 | 5.3; 5.7; 4.2 | 38; 86; 19 | 61; 70; 45 | 22; 20; 22 |
| | 0.5.0 | 4.2; 4.2; 4.6 | 30; 12; 22 | 45; 42; 44 | 19; 19; 20 |
| In memory | 0.4.0 | 5.3; 4.1; 4.2 | 46; 20; 13 | 78; 40; 39 | 23; 18; 20 |
| | 0.5.0 | 5.1; 4.3; 5.1 | 18; 14; 13 | 55; 45; 39 | 21; 22; 20 |

So 0.5.0's log is not slower. In the earlier runs the source's own write p99 was 58 to 212 ms, three to ten times that of these, which points to a slow disk or a contended host. That is an inference: those runs' traces were not kept, and they had twice the data.
A later series supports it in part: while the host withheld processors, `raft` had a p99 of 15 to 28 ms in both 0.5.0 and 0.6.0 and the bump's write 58 to 102, and afterwards 4 to 5 and 20 to 22.
In the table, the only run whose tail named `disk` was the one with the maximum of 86 ms, of 0.4.0 on the shared disk.
