# One round of reads before the bump

**Problem.** On DocumentDB, 0.5.0 answered a request after seven sequential commands and two deliveries, and each stream checked alone. The check and its barrier were two thirds of a
confirmation. With 100 collections and twelve streams, 20 edits a second caused 2,290 source commands a second. The check also listed the collections beside its key queries, so
[a rename could hide a `$out`](../bugs/source/bug-rename-after-out.md).

**Decision.** Streams register an expectation, and the sentinel writer checks all of them before the bump: keys first, then the listing and the shard count. The bump is also the barrier
that reveals a reinserted key. Invariant I13 states the order, and `RoundTracker` has the argument. Since release 0.7, [a further round follows the bump](check-after-bump.md).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| When is a listed expectation sound? | If its hash is that of the stream's expectation at the bump's event. That needs no history, also in a new leader | Tracking the events that invalidate each registration. It would also accept a key that was deleted after the round, but reference keys changed 0 times in 35 s of the peak's writes at a fiftieth |
| Which requests does a bump answer? | Its own, and only after all earlier ones | Answers out of order. Gateways resend a request that a later answer overtakes, and take an answer as proof for all lower ones |
| The standby | Runs rounds too, at most three for each of its 20 bumps a second | Leaving its requests to each stream's own check, which would slow exactly the requests that are already late |
| A bump that does not list the stream | A further round, and then the stream's own check | An RPC that returns the writer's reads. The own check also isolates one stream's slow collection, with a timeout of its own |
| Whose keys are read? | Those of the rule sets with a request in the bump. The one listing serves all streams | All keys in each round |
| Key queries | One `$unionWith` for 25 collections. The engine's source implements it as `UNION ALL`; it was run on MongoDB and the simulator, not on the engine. A refusal falls back to one query for each collection | One union for all: the engine nests a subquery for each stage, and one lock blocks the whole command. 25 is not tuned |
| Proof that the reads are current | They use the writes' client and the bump's server, and that client opens no socket to it in between | The connection generation alone. A new socket can reach a new primary before a monitor notices |
| An old result in the sentinel | It counts only beside its bump's nonce | Clearing it in every bump, which a writer with a stale feature level would omit |

The deadline of each step is a tenth of the operation timeout. A round's p99 was 22 ms on a quiet machine and 48 ms on a busy one, so 100 ms ends only stuck reads. On a machine with seven runnable threads
for each core, a quarter of the reads missed it, and those requests took the slower paths.

## Measurements

`peak.yaml --scale-down --cold-data 0 --hot-data 0.1`, 40 s after 40 s of warm-up, alternated on a quiet machine. No run had a violation.

| Build | p50, ms | p99, ms | Cores | Bumps/s |
|---|---|---|---|---|
| 0.5.0 | 39.2; 36.4; 35.1 | 73.2; 67.6; 70.7 | 4.7; 4.5; 4.3 | 147 |
| One round at a time | 26.1; 35.8; 31.5 | 66.6; 99.3; 81.9 | 3.5; 4.2; 4.0 | 65 |
| 0.5.0, with another seed | 33.8; 31.7; 33.5 | 59.1; 52.7; 57.6 | 3.9; 3.9; 4.1 | 152 |
| Overlapping rounds on one router, with that seed | 26.8; 22.8; 28.8 | 50.7; 38.9; 49.9 | 3.9; 3.6; 4.0 | 77 |

The first version had a worse p99, for two reasons:

- **About 7% of the answers missed their round.** The first guess was deleted reference keys, but an instrumented run had none. The bumps changed routers instead. Each poll sends `listShards`, the source refuses it,
  and that counted as a failure of the router. A bump on another router omits its round. A refusal of that command no longer counts.
- **A request waited 7 to 11 ms for the running round.** Up to three now overlap, because a round took about as long as three bumps.

The two changes were timed only together, in a build that also had the other fixes of wrong data and logged no unchanged rows. `check` fell from a p99 of 31 to 56 ms to 0.4 to 0.6, which is the first change.
The second shows little: `bump_wait` and `round` together had a mean of 11 to 16 ms, against 14 to 21, while 0.5.0 was 10% faster in that series too. A trace counts the part of a round that overlaps the previous bump as `bump_wait`, so only their sum is meaningful.
**The aim of 17 / 28 ms is missed.** That sum is half of a confirmation, and the next thing to shorten.

With both changes, 100 collections, twelve streams and 20 edits a second, on three nodes of a busy machine, in one run:

| | Source commands/s | Of which key queries | Cores | p50 / p99, ms |
|---|---|---|---|---|
| 0.5.0, measured on another day | 2,290 | Not recorded | 4.7 | 117 / 310 |
| Rounds | 363 | 80 | 2.3 | 33 / 105 |

## The listing beside the bump

The listing only has to follow the key queries, so it now runs beside the bump. Its result cannot be in the sentinel then, and the writer sends it to the leaders' nodes once the bump is acknowledged.
A leader holds a batch until the report of its last bump with requests has arrived, so `RoundTracker` sees the same sequence as before. Letting the protocol accept a late result instead would have
published that bump's checkpoint before a report of a dropped collection.

On a quiet machine, with `peak.yaml --scale-down` and two builds that differed only in whether the bump waits for the listing, alternately:

| The bump | p50, ms | p99, ms | Stage `round`, mean |
|---|---|---|---|
| Waits | 25.2; 26.2; 22.8 | 44; 50; 45 | 11.8; 12.8; 9.7 |
| Does not wait | 21.1; 22.8; 21.6 | 41; 39; 35 | 8.7; 9.3; 9.0 |

Four of those runs had a profiler attached. An earlier series against the previous commit showed no gain: medians of 30.2, 30.2 and 24.7 ms against 27.0, 32.6 and 24.8, on a contended host, and 0.3 to 0.8 cores more.
The reports are 600 messages a second there, a ninth of all. Their cost was not measured alone. The wait of 50 ms is about the p99 of a whole round on a busy machine, and is not tuned.

**What remained.** The listing took 3 ms, and the key query 6.5 to 9 ms for seven collections, because the simulator reads a union's collections one after another. Parallel queries multiply the commands, so they were at first not built.

## At the full peak

That was a wrong guess. [On a network](../measurements/where-the-time-goes.md) the union took 57 ms, and a confirmation 243 / 647 ms. Letting the simulator fetch a union in parallel might be closer to the engine, but would make the benchmark easier.

**Parallel queries.** A round divides its collections among up to eight commands. The peak's six collections then cost the source up to six point reads for each round instead of one union. A stream's own check keeps the union.

**A deadline that waits for a probe.** When the whole source stalled for over 100 ms, every read became overdue, and each request then needed a further round or a check. `RoundDeadline` now reads the sentinel after 50 ms,
and gives up 50 ms after that read has returned. A locked collection still delays a bump by about 100 ms.

Two builds that differed only in both changes ran alternately on a quiet machine. The steady runs show the first change, because no read is overdue in them. In the others, which had 4% of the peak, the simulator was stopped for 150 ms every 2 s. No run had a violation.

| | p50, ms | p99, ms | Stage `round`, mean | Cores | With stalls: own share p99; whole p99 |
|---|---|---|---|---|---|
| Before | 21.8; 22.4; 23.0 | 41; 42; 45 | 9.0; 9.4; 9.6 | 3.6; 3.7; 3.9 | 68, 66, 67; 229, 233, 213 |
| After | 18.2; 17.5; 17.8 | 37; 36; 33 | 5.6; 5.5; 5.6 | 3.7; 3.6; 3.6 | 36, 23, 20; 178, 49, 54 |

A run with stalls had only 199 samples, so its whole p99 depends on whether two requests began just before a stall. The stage `check` had 19 to 25% of that tail before, and 0 to 4% afterwards.

## Tests

`RandomSimulationTest` found none of three planted defects of rounds in 200 seeds each: its faults are too far apart, and its renamed collections had events that made the stream withdraw its expectation.
`RoundTest` arranges each interleaving, and `RoundDefectTest` shows that each defect then gives an early answer. `RandomRoundTest` mixes them on three keys. It finds two of the defects, and it found
[an older early answer](../bugs/source/bug-update-hides-rename-into-rules.md). No random test failed when a check ignored changes of its keys; `UnreportedChangeTest` has those cases.
