# The tests on two cores

All 370 test classes of 163c8df ran once in 15 shards, each pinned to two virtual processors of one busy machine. Two cases failed.

- `MongoDataIT`: MongoDB refused the transaction of 500,000 changes as too large for its cache of 2 GB. With 4 GB the class passed on two cores.
- `BenchFaultIT.keepsInvariantsThroughMigrationMembershipChangesAndCrash` failed there. It found no violation, but counted fewer than the 60 full downloads that its cutovers must cause.

| Build | Full downloads in each run |
|---|---|
| 0.3.0, beside the next row | 52; 57; at least 60; 51 |
| 163c8df | 5; 27; 46; 29 |
| Seven commits between them, twice each, on a fuller machine | 15 to 56 in nine runs, at least 60 in two, and none in three |

So 0.3.0 fails too, and 0.4.0 may be worse. The runs between them single out no commit. The likely cause is that nine starved JVMs finish the downloads after the 18 measured seconds, which was not confirmed.

## The cause

Three later runs of that workload with `sentinel-sync bench` on two virtual processors of a busy machine confirmed it. Each used about two cores in all, and none had a violation.

| Median confirmation | Full downloads in the 18 measured seconds | In the whole run |
|---|---|---|
| 0.7 s | 68 | At least 68 |
| 4.9 s | 9 | 60, from second 17 to 24 |
| 8.2 s | 0 | 60, from second 23 to 25 |

A migration moves no user to a stream that lags by more than 2 s. On a starved machine the first cutover and its rollback therefore move nobody, and the last one ends after the measured period.
Every client still moves once. So the assertion depended on speed.

## The replacement

The case now counts the full downloads from the start of the measured period to the end of the drain. Its workload and its minimum of 60 are unchanged. It passed in one run on two virtual processors of a busy machine.
