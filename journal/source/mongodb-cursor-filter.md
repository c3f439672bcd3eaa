# The filter and the parts of a MongoDB cursor

At 30,000 writes/s the readers fell behind MongoDB 7.0.34 without bound, although each had split its cursor in two. **The filter on collection names is now an
expression, a cursor splits in four, and the parts read ahead.** The readers then follow the writes 1 to 4 s behind, for twice the source's CPU time. The target of 1 s is missed.
[Performance](../../docs/performance.md#mongodb) has the three alternated pairs. Every figure here is from one member on one machine of 32 cores.

## What an event costs

One cursor on a static backlog, on a busy machine, in µs of the server's CPU time per source write:

| Pipeline | Cost |
|---|---|
| As it was; without `$match`; without post-images | 29 to 39; 23 to 29; 12 |
| One of two parts; one of four | 18 to 23; 13 to 15 |
| An entry that the hash condition skips; with the collections' `$match` too | 6; 9.5 |
| An entry of another collection, with a query for 7 names; for 50 names; with `$expr` for 7 names | 6 to 12; 12 to 23; 5 to 10 |
| One regular expression on `ns.coll` for all names. A wildcard table had such a condition too | 77 to 111, and 47 to 83 for a skipped entry |
| An entry of another collection that `$redact` removes, which the server does not apply to the oplog | 28 to 49 |

Comparing `ns` for equality, and dividing by `$tsIncrement`, gained nothing. `explain` shows that the server translates a query on `ns.coll` into one regular expression for each name.
In a profile under load, regular expressions took 19% of a part's thread and the hash's `$expr` 20%.

A lagging cursor is bimodal. Most `getMore` commands examine no oplog entry. One in about ten loads 4 MB of entries, which examines 35,000 and takes 550 to 650 ms.
Each part read only about 1 MB ahead, so the parts' pauses added up.

## More parts first lost

With the old filter and one stream, the lag's p99 in seconds, from 30 to 60 s after the start, in alternated pairs:

| Read-ahead | Two parts | Four parts |
|---|---|---|
| 1 MB | 28; 29; 28, at 99 to 114 µs per write | 39; 40; 40, at 143 to 173 µs |
| 16 MiB | 26 (9% steal time); 18; 13, at 134 to 139 µs | 25; 28; 21, at about 250 µs |

We blamed the fresh member. That was wrong: with twelve streams the lag grew as fast after a minute. Single runs of `workloads/full-writes-streams.yaml` then pointed to the filter:

| Collections' filter | Parts | Read-ahead, MiB | Lag after 40 s, s | µs per write |
|---|---|---|---|---|
| Query, after the hash | 2 | 16 | 14, growing | 130 |
| Query, which the server ran before a simpler hash condition | 2; 2 with a cache of 3 GB instead of 12; 3 | 16 | 34; 17; 67 | 127; 130; 198 |
| None | 2 | 16 | 3.2, growing slowly | 125 |
| `ns` compared for equality | 2; 3 | 14; 10 | 13; 11, growing | 129; 177 |
| One `$expr`, hash first | 2 | 14 | 8.1, growing (4% steal time) | 122 |
| The same | 3 | 2; 10 | 3.4, growing; 3.0, constant | 162; 166 |
| **The same** | **4** | **7** | **1.8, falling** | **203** |

With regular expressions, each added part made all parts slower, even after the writes had ended. Contention in the server's allocator is a guess; we did not confirm it.
The run that was 67 s behind did not catch up within its drain of 60 s, and so violated `no_lost_answer` and `final_convergence`.
The read-ahead's own gain with the new filter rests on that one pair of runs with three parts.

MongoDB 8.0.23 with the same tuning executed only 10,000 writes/s, so it says nothing about the readers. Its queued writes outlasted the drain, and the run reported violations of
`final_convergence`. We did not examine either further.

## What remains

The eight threads are 70 to 80% busy and the machine 85%, so the 2 s that pass before a split take a minute to make up. No run lasted longer than 70 s, and none had a stall.
Four parts on members of 8 cores are not measured.

## All changes together

Three alternated pairs ran `workloads/full-writes-streams.yaml` on a freshly started member, with `--cold-data 0 --hot-data 0.1 --warmup 45 --duration 25` and no violation.

| Build | Writes/s, median | The readers' lag p99, s | Confirmation p99, s | The source's CPU for the service, µs per write | The source's cores |
|---|---|---|---|---|---|
| Four parts, the new filter and the read-ahead | 29,200 to 29,400 | 3.1; 1.8; 1.9 | 3.4; 1.9; 2.0 | 208; 187; 196 | 12.3; 12.3; 12.8 |
| 86a9039, two parts as in 0.3.0 | 25,600 to 29,500 | 59; 38; 52 | 96; 63; 78 | 75; 98; 109 | 8.1; 10.5; 11.2 |

The host withheld about 30% and 8% of the CPU time in the first and third run of 86a9039. [Performance](../../docs/performance.md#mongodb) has later runs with a longer warm-up.
