# What the fixes of 0.7 cost

One otherwise idle machine of 32 cores ran b3d1cfad (0.6.0) and c6fee26f alternately, three times each. No run had a violation, and all were valid. Latencies are in milliseconds.

```sh
bin/sentinel-sync bench --workload workloads/peak.yaml --scale-down --cold-data 0 --hot-data 0.1 --warmup 40 --duration 40 --seed N
```

| The simulator, seeds 7001 to 7003 | 0.6.0 | With the fixes |
|---|---|---|
| Confirmation p50 | 18.9; 18.2; 18.6 | 39.7; 37.9; 39.4 |
| Confirmation p99 | 44; 40; 37 | 76; 69; 65 |
| Own share p50 | 6.1; 5.9; 6.1 | 24.3; 23.4; 24.5 |
| Cores | 3.9; 3.6; 3.8 | 4.3; 4.1; 4.2 |
| Sentinel writes a second | 80; 83; 81 | 205; 211; 205 |
| The source's write p99 | 12; 8; 9 | 11; 9; 9 |

A confirmation takes twice as long, so all three runs miss the workload's limit of 50 ms, and two its limit of 4.2 cores. That is the predicted cost of [the check after the bump](../source/check-after-bump.md), a second round and delivery.
The fixes were not measured one by one. A round that also reports the last bump acknowledged before it should remove most of that cost; it is not built.

On three fresh members of MongoDB 7.0.34, with `--no-pinning --warmup 20 --duration 30`, the fixes have no measurable cost. The lower p99 is no gain: the runs of 0.6.0 waited longer for the host's cores.

| MongoDB, the same seeds | 0.6.0 | With the fixes |
|---|---|---|
| Confirmation p50 | 26.1; 22.0; 21.8 | 22.9; 21.4; 20.9 |
| Confirmation p99 | 130; 56; 73 | 50; 55; 54 |
| Cores | 4.6; 4.1; 3.8 | 4.0; 4.1; 4.0 |
| Sentinel writes a second | 60; 66; 64 | 63; 67; 67 |
| The source's write p99 | 126; 35; 72 | 46; 41; 67 |
