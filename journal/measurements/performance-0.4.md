# Figures of release 0.4.0 and earlier that were not measured again

[The performance page](../../docs/performance.md) has the current figures and defines the terms.

## Further failures at the peak

With an SDK's default retry delay, a failed machine's own clients waited up to 7.5 s after a kill and 10 s after a pause, in [one run of an earlier commit](../gateway/probes-under-congestion.md).

In another run, without a load balancer, two of the three members of three streams were killed and stayed down for five minutes. No stream re-snapshotted, and the largest of them confirmed edits again
about two minutes after the machines had started. **That run was not fully checked:** three of the ten generator machines ran out of file descriptors. The other seven found no violation.

## The document index

`IndexBenchmark` measured a document index with a cache of 256 MiB, on a machine with one core and 4 GiB of memory. It checks every answer.

| Keys | Disk | Updates/s | Reads/s at the peak's skew | Uniform reads/s |
|---|---|---|---|---|
| 20 million | 0.69 GB | 146,000 | 90,000 | 32,000 |
| 200 million | 6.75 GB | 147,000 | 63,000 | 7,900 |

## Measured on earlier releases only

[The journal](performance-0.2.md) has the methods.

| Measure | Release | Result |
|---|---|---|
| Re-snapshot of 120 GB in one stream | 0.2.0 | 705 MB/s |
| Growth of a spool at the peak | 0.2.0 | 49 GB an hour |
| A source failover of 5 s at the peak, longest confirmation | 0.1.0 | 5.9 s |
| Resident memory per idle client | 0.1.0 | 9 to 13 KiB; 15 to 18 KiB with TLS |
| Clients per core against PowerSync 1.32.4 | 0.1.0 | 35 times at each one's highest load; 5 times at 2,000 clients |

## The peak on releases 0.4.0 and 0.2.0

The first two columns ran on the same machines, 0.2.0 second.

| | Twelve streams | Twelve streams, 0.2.0 | One rule set |
|---|---|---|---|
| Confirmation p50 / p99 | 47 / 132; 75 / 360; 53 / 165 | 68 / 198 | 96 / 295; 46 / 123; 63 / 204 |
| The source's write p99 | 52; 169; 88 | 89 | 69; 46; 47 |
| Own share p50 / p99 | 17 / 60; 26 / 140; 21 / 55 | 34 / 82 | 58 / 207; 27 / 84; 36 / 172 |
| Propagation p99 | 125; 272; 155 | 169 | 270; 103; 173 |
| Cores | 25.8; 25.8; 26.0 | 34.4 | 15.5; 15.5; 16.3 |
| Bytes between nodes, per source byte | 11.6; 12.1; 11.8 | 14.1 | 8.8; 8.3; 8.7 |
| Bytes written to the disks, per source byte | 27; 28; 25 | Not reported | 16; 14; 15 |
| Bytes allocated, per source byte | 90; 95; 94 | 132 | 63; 65; 58 |
