# Release 0.6 on many machines

## Questions

One machine of 32 cores holds a tenth of the peak's clients and about 30 GB. It cannot answer these:

1. How does 0.6.0 compare with 0.5.0 at the full peak, in alternated runs?
2. What do a crash, a power loss, a pause and a rolling restart cost at the full peak, behind the shipped HAProxy?
3. Can 2 TB be replicated and verified while the peak's writes run, through the loss and refill of a node?

All machines are virtual, with JDK 17, mutual TLS between nodes, and a tunnelled network whose round trip is at least 2 ms. The source is the simulator, and the build of 0.6.0 is fec2aff6. Latencies are in ms.

## The peak against 0.5.0

Twelve machines of 8 cores ran one full and two gateway-only nodes each. Eight ran the simulator with three voters, and eight the generator. Each run began with empty disks, and used
`peak.yaml --cold-data 0 --hot-data 0.1 --warmup 90 --duration 45`, which is 3.8 GB. No run had a violation. The benchmark rated all six invalid, because the source's write p99 exceeded 20 ms.

| In this order | Seed | Confirmation p50 | p99 | The source's write p99 | Own share p50 / p99 | Cores | Network; disk bytes per source byte | First snapshot, s | Connecting, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 9511 | 73 | 909 | 240 | 24 / 856 | 23.8 | 11.4; 29.6 | 49 | 36 |
| 0.5.0 | 9511 | 103 | 204 | 32 | | 22.5 | 12.0; 29.6 | 38 | 25 |
| 0.6.0 | 9512 | 70 | 236 | 58 | 19 / 114 | 23.0 | 11.7; 30.7 | 53 | 32 |
| 0.5.0 | 9512 | 138 | 381 | 69 | | 21.6 | 12.8; 29.1 | 44 | 27 |
| 0.6.0 | 9513 | 58 | 145 | 34 | 15 / 47 | 22.2 | 11.5; 29.9 | 57 | 35 |
| 0.5.0 | 9513 | 118 | 389 | 75 | | 21.8 | 12.2; 27.6 | 35 | 25 |

- The median fell by 29 to 51%. The p99 follows the source's: the two pairs of runs with a similar source had 145 against 204, and 236 against 381.
- **0.6.0 uses 2 to 6% more cores at the peak.** We had expected fewer, from the 15% that it saved at a tenth. That saving was in timers and wake-ups, which do not grow with the load. The 26 cores of 0.4.0 were measured on other machines, and had hidden this.
- **The first snapshot of this small data set is 9 to 22 s slower**, and connecting all clients 5 to 11 s. The second is the cost of [pacing](../gateway/cost-of-reconnections.md#at-the-full-peak). We did not trace the first.
- The benchmark cannot join the traces of 0.5.0, so those runs have no own share.

**A slow source is multiplied.** In the first run, the stage `check` had 72% of the slowest 1%, with a p99 of 713 ms. If a round takes over 250 ms, a stream runs its own check, which is four commands in a row and reads its collections in sequence.
A source whose writes take 150 to 250 ms thus gave confirmations of 0.9 to 1.5 s. Letting that limit follow the source's latency, or giving the own check parallel queries, are the next things to try.

## Failures at the peak

The same machines and load, for 310 s after a warm-up of 60 s, with seed 9514 and `sdk_retry_delay_ms: 200`. Twelve further machines of 4 cores ran 48 processes of the shipped HAProxy configuration.
It is one run of 0.6.0, without violations, re-snapshots or a comparison with 0.5.0. The generator's scheduler was 7 ms late at p99, so it is not valid either. A fault hit all three nodes of a machine.

| Window | Others' p99 | All clients' p99 | That machine's clients, p50 / maximum | The source's write p99 |
|---|---|---|---|---|
| No fault, the first 30 s | | 371 | | 36 |
| A crash, 15 s | 406 | 573 | 463 / 2,053 | 25 |
| A pause, 15 s | 274 | 745 | 659 / 3,246 | 36 |
| A partition followed by a power loss, 15 s | 5,833 | 5,833 | 598 / 2,141 | 1,368 |
| Three machines restart, one every 35 s; 101 s | | 664 | | 112 |
| No fault, the last 20 s | | 1,311 | | 202 |

- These machines were noisy: without a fault, the p99 was higher than during the pause. In the first 30 s that time was in `spool`, `raft` and `evaluation`.
- The power loss's first ten seconds had a p99 of 2,056 in the first second, and under 400 after the fourth. The source then stalled for 5 s, and some streams' own checks took 5.3 s. We do not know whether the fault caused that stall.
- The service used 41 to 44 cores in the busiest second of each reconnection wave, and 24.6 in the last 20 s, after six minutes of load. Clients got 14,596 responses with status 429, and repeated those connections.
