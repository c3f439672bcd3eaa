# Moving the rest of a range to further channels

## Problem

The time from 90% to the end was half of a first snapshot of 11 GB, and [the last 4% of 2 TB took 20%](../measurements/release-0.6-at-scale.md#the-first-snapshot). The limit is 10%, which is a constant rate.
A collection was divided once, into a range for each 10,000 documents. A channel reads one chunk at a time, so the 44,000 drawings of `failover.yaml`, with 660 MB, had four channels, and the other channels ran out of work.
The reported progress counts documents, so those bytes were also 1% of it.

## Options

| Option | Verdict |
|---|---|
| More ranges in the plan | Every entry logs them, and a sample says nothing about sizes. Not built |
| Each leader splits its own ranges | Streams and shards share a read only on the same channel, so each would read the tail alone. Not built |
| Split at interpolated keys, or at a key found with `skip` | The first depends on the keys' type and skew. The second examines the range again. Not built |
| **The worker divides a range for all its readers, at keys of its own `$sample`** | Chosen. A move changes only the channel of pending keys, so the stored plan keeps its format, and no row depends on a move |

The first version lost much of the sharing. In the simulation, two streams of which one pauses read 161% of the documents, against at most 110%.

| Change | Read |
|---|---|
| The first request on a new channel names the other members of the read | 160% |
| It names every stream that is on the old channel and has the keys | 116% |
| No move with a stream's first chunk; removed again | 120% |
| The worker forgets a move whose keys a receiver offers again, as in its next scan | 112% |
| At most two channels for each read that the cluster can run | At most 110%, and 117% with other random numbers |

The rest is one chunk on each channel, which the paused leader reads again. A chunk is 1% of that model's data. Waiting for 16 documents before the first sample delayed scans of large documents, and was removed.

## Measurements

**Limited connections.** Three nodes and the simulator on four cores, three streams, 250 MB, and 1 MB/s for each connection. 1% of 4,400 drawings have 0.2 to 1.1 MB. The runs alternated, and shared their cores with builds.
The first new run had an earlier version, without the last two rows above and [the short last range](../bugs/replication/bug-resnapshot-crawls-behind-inserts.md).

| Build | End, s | 90% of the bytes, s | The rest, of the whole | 90% in status, s | Read, MB |
|---|---|---|---|---|---|
| Old | 67; 73; 77 | 39; 45; 49 | 42; 38; 36% | 29; 28; 31 | 248; 256; 262 |
| New | 30; 44; 37 | 23; 37; 25 | 23; 16; 32% | 25; 32; 21 | 255; 273; 251 |

**A quiet machine of 32 cores.** Six nodes of four cores, twelve streams, `failover.yaml` with 8,000 tablets and `--hot-data 12`, and 55 MB/s for each connection. Four streams then re-snapshot under 3,000 writes/s.
The new build lacked the short last range. No run had a violation, and five were invalid for the source's write p99.

| Build | First snapshot, s | Read, MB | The longest re-snapshot, s |
|---|---|---|---|
| Old | 29.1; 26.0; 28.7 | 1,449; 1,719; 1,727 | 13.1; 12.7; 10.9 |
| New | 25.4; 26.7; 27.0 | 1,784; 1,629; 1,669 | 8.6; 7.2; 8.8 |

That first snapshot's gain is within the noise. In both builds, 3 to 6 s passed between the end of the scans and the state `streaming`, which we did not trace.

`snapshot-at-peak.yaml` with 800 tablets, 600 writes/s and 270 MB overloaded four cores. Its deployment and two re-snapshots ended within 23 s, without a violation. It missed its limits for confirmations and for read amplification, and has no run of the old build.

## What stands in the way

The target of 10% is missed. These snapshots are so short that the last chunks, the final poll and storage's lag exceed it. One large document is still read on one connection. Nothing has run at 2 TB.
