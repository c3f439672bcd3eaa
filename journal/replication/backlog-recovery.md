# Why a stream that had fallen behind stayed behind

## Problem

`workloads/long-overload.yaml` missed its recovery limit in two of three runs, and at 60,000 writes/s the streams of one rule set stayed 25 s behind the spools.
The suspects were the background budget, which charged reads that lagged by 2 s, and the size of live replies.

All figures are from virtual machines with a tunnelled network. An instrumented release 0.3.0 logged the budget's rate, its two signals and the charged bytes every 2 s,
and had a switch that exempted the spools. Every run of `long-overload.yaml` is rated `invalid`, because the simulator's write p99 is 81 to 1,190 ms while it takes the burst on two cores.

## First cause: the budget

A stream that catches up keeps its own node busy. The budget took that for contention and fell to its minimum within seconds of the burst's start, where it stayed for most of the burst.
A spool then served 5 to 7 MB/s, while the five streams needed 30 MB/s from all spools together. Any rate limit has this fault: above the limit, the backlog never ends.
Neither the reads of streams nor the copies between spools are charged now. In `SpoolFlowControlTest`, a stream with 10 MB/s of writes needed 15 s to catch up after they ended; both of its new cases failed for all ten seeds before the change.

The table shows, for three machines of 8 cores, the last second whose median confirmation took over 500 ms, and the p99 of the seconds 340 to 360, whose limit is 500 ms. The burst ends at second 132.
No run had a violation or a re-snapshot.

| Build | Machine A | Machine B | Machine C, slower in its first three runs |
|---|---|---|---|
| 0.3.0 | 224 s, 29 ms | 218 s, 33 ms | 339 s, **6,029 ms** |
| 0.3.0 without the charge | 223 s, 35 ms | 178 s, 25 ms | 279 s, 41 ms |
| The change, first run | 213 s, 33 ms | 224 s, 41 ms | 281 s, 55 ms |
| Second run | 203 s, 34 ms | 256 s, 66 ms | 233 s, 25 ms |
| Third run | 208 s, 26 ms | 223 s, 25 ms | 216 s, 34 ms |

The last three rows are consecutive runs, with the simplified budget before its smaller scan reads. No gain shows on the faster machines, because the three cores of the service are saturated with or without the charge. That is the workload's intent, so a machine that is slower than C would still miss the limit.
In a profile at the end of the burst, 0.9 of 2.8 cores served downloads from storage to clients, 0.65 collected garbage or compiled, and 0.5 read and evaluated events.

## Second cause: the leader's network

These runs use `workloads/full-writes.yaml` with doubled rates and a fifth of the hot documents on three service machines of 8 cores, so every leader shares its machine with a spool. The streams are paused for 4 s.
The lags are from `status`. Only the last run ended with a report, because the others left the generator too little time or too few file descriptors, so they prove nothing about violations. Each row is one run.

| Streams | Build | Lag while the writes lasted | Evidence |
|---|---|---|---|
| Two | 0.3.0 | Grew to 10 and 17 s | The budget was at 9 to 13 MB/s for 10 s and later mostly did not bind. Two readers fell out of the source's retention |
| Two | Without the charge | Grew to 20 s | The machines were 35 to 70% idle. The fetch threads waited for a remote spool 52% of the time, and got 40 to 80 MB/s together |
| One | 0.3.0 | Grew to 13 s | The budget was at its maximum. The fetch thread, with a local spool, waited for 32 MiB of uncommitted entries 54% of the time |
| One | Without the charge | Stayed at 5 to 7 s | The leadership moved to a node that was not a reader |
| One | The change | Fell from 6 s to 0.2 s in 15 s | The leadership moved to another machine. No violation |

**So my first guess, that the budget explains the lag at 60,000 writes/s, was wrong on this layout**, and the difference between the last three rows may come from where the leader ran. The peak's layout was not run again.

The tunnel is the limit. A leader's machine sent 70 to 85 MB/s, its connections to the followers had 2 to 4 MB in their send queues, and their round trips rose from 2 ms to between 10 and 99 ms.
That happened already at 30,000 writes/s with two streams, one of which was catching up.

| Sender, over 20 s of the last run | MB/s |
|---|---|
| The leader's entries, to two followers, summed over both leaders | 86 |
| Blocks for the spool that has no cursor | 23 |
| Partition feeds for storage on other nodes | 15 |
| Replies of the spool, live and backlog | 11 |

Replies of the spool are the smallest item here, so I did not change their compression. On a larger cluster they all cross the network, and a reader also receives about 60 MB/s from the source.

## What limits one stream next

1. **Bytes that leave the leader.** Each entry goes to two followers, which at 60,000 writes/s is nearly all that this network carries for one machine. Sending it to one follower that forwards it would halve that.
   A reader that leads also serves the third spool's copy, which the other reader could do.
2. **Leadership moves under that load.** It moved in four of the five runs, and no node logged a handover. Elections after heartbeats that waited in the tunnel are the likely cause, which I did not confirm.
3. **A backlog is read from a remote spool although the local one may hold it**, because a cursor changes over during a backlog only when it makes no progress. A remote read is also decompressed and compressed again,
   which cost the serving node 0.5 cores. Sending the stored blocks would save that.
4. **The fetch thread**, with a local spool, read 104 MB/s, or about 100,000 events/s. It was running or waiting for a lock 63% of the time, waited for the evaluation pool 27%, and for the spool 10%.
   A stream of 30,000 writes/s made up a pause of 15 s in about 7.5 s, which is three times its live rate and misses the target of four.

At a steady 60,000 writes/s, a leader that is also a reader used 4.6 cores: 1.3 in the evaluation pool, 0.6 on the fetch thread, 0.6 for the spool and 0.7 for storage. Compressing rows was the largest item, at 0.84.
The followers used 2.1 and 1.8 cores.
