# Where the `spool` stage goes, and what limits one stream

## Problem

At the peak, `spool` was the largest part of the own share, at four times or more the time of one hop. One stream did not reliably carry 60,000 writes/s, and its leader changed without a log line.

## Method

All figures are from virtual machines with a tunnelled network: five service nodes of 8 cores. A temporary build recorded a timestamp at each step of each bump, with the clocks' offsets measured by UDP round trips,
and changed its variant every 2 s within one run. "Total" is the time from the first reader's receipt of a bump to the commit of its entry. Times are in ms, and count only streams whose spool is on another machine.
The runs with the final variants were ended before the benchmark's check, so they say nothing about violations.

## The roofline

| Path | MB/s |
|---|---|
| One connection | 53 to 64; about 90 on earlier machines |
| Four connections between two machines | 131 |
| One machine to four others; four others to one | 218; 265 |

A round trip took 1.4 to 1.8 ms. **The limit is one connection, not one machine**, which contradicts [backlog-recovery.md](backlog-recovery.md). A leader sends 79 MB/s at 60,000 writes/s, about a third of what its machine can.
So forwarding entries through a follower, or moving the third spool's copy to the other reader, would gain nothing here, and neither was built.

A reader's one connection to the source carries about 36 MB/s at 30,000 writes/s. In the first run, both readers were up to 2.5 s behind at that rate, and at 60,000 writes/s they fell out of the source's retention.
The later runs therefore use **20,000 writes/s for twelve streams**, with one router for each reader. **The runs with one rule set have a router on each reader's machine**, which takes that connection off the network.

## The parts of `spool`

Twelve streams, at the median:

| Part | Readers behind, at 30,000 writes/s | 20,000 writes/s, before | After |
|---|---|---|---|
| The reader's batch, in KB | 3,060 | 170 | 130 |
| The reply, in KB before compression | 650 | 41 | 16 |
| Recording the batch, and the wait for a thread | 1.4 | 0.5 | 0.4 |
| Filtering | 0.8 | 0.1 | Under 0.05 |
| Encoding and LZ4 | 2.2 | 0.2 | 0.1 |
| Queueing, TLS, transfer and decoding | 11.4 | 2.0 | 1.6 |
| The hand-off to the fetch thread | 0.4 | 0.1 | 0.1 |
| `spool` | 19.9 | 3.7 | 3.2 |

The stage follows the size of the reader's batch, because each step handles a whole batch or reply before the next one starts. A batch holds what was written during the previous fetch, so it grows quickly as the connection
to the source approaches its limit. That, and not the service's own work, explains most of the 6 to 12 ms at the peak. In the first run, 85% of the bumps were read from the faster reader. In the later one, the two sent about as much.

The p99 has two parts of about equal size: the stream's reader receives the bump 10 ms after the other one, and the transfer takes 8 ms.

## Each change

Each row undoes or alters one thing in the kept code. Twelve streams have about 3,100 samples in each row, and one stream about 430, so only the medians and the largest differences in p90 mean anything.

| Variant | Twelve streams: `spool` p50; total p50 / p90 | One stream, 60,000 writes/s: `spool` p50; total p50 / p90 |
|---|---|---|
| **Kept** | 3.2; 9.4 / 15.5 | 5.6; 20.6 / 37 |
| The next fetch starts after the replies | 3.6; 9.9 / 16.8 | |
| And no sooner than 2 ms after a small one, as before | 3.7; 10.1 / 17.8 | 7.6; 22.9 / 49 |
| A reply includes the events after its last bump, as before | 3.5; 10.1 / 16.0 | 7.9; 24.2 / 60 |
| The fetch thread finishes a batch before it takes the next, as before | 3.5; 9.8 / 16.7 | 9.6; 30.2 / 57 |
| A poll of the other reader's head for each bump, as before, instead of one in 10 ms | 3.4; 9.8 / 16.4 | |
| All four as before | 3.7; 10.3 / 17.2 | |
| An early reply at 256 events instead of 64 | 4.2; 11.0 / 17.3 | |
| One reply for each bump | 3.5; 9.9 / 16.9 | |
| Zstandard for live replies | 4.0; 10.7 / 18.2 | 8.4; 25.7 / 47 |
| Alternating reads between two connections | | 7.0; 22.6 / 40 |
| Early log entries at 128 KiB instead of 64 | | 7.0; 25.6 / 50 |

- The kept variant is best in every column, which is partly luck: variants that cannot affect `spool` have 3.5 there, and 7 to 8 for one stream. The gain with twelve streams is therefore 0.5 to 1 ms of the total. For one stream, only the
  overlap of batches is clearly outside the noise: it cut the hand-off to the fetch thread from 2.1 ms to 0.5, and `evaluation` from 5.6 to 3.6.
- Slices of 32 KiB instead of 64 cut `evaluation` for one stream to 3.0 ms, against 3.6 to 3.9 in five other variants, and are kept. Slices of 16 KiB had 2.8.
- The 2 ms between fetches saved no CPU: the five machines used 17.2 cores with them and 17.1 without, and 19.1 and 19.5 at 30,000 writes/s, where a fetch takes longer than that anyway. They are deleted.
- The changes may cost CPU. With all four undone, the machines used 16.5 cores and sent 3% fewer packets. The other variants used 17.0 to 18.1, in no meaningful order.
- The rarer polls saved no packets that could be measured. They are kept because they need less code. They can delay a changeover by another 10 ms.
- The fixed 64 events replace a prediction of each reply's size.
- Two variants of the first run were worse and were dropped. Serving the replies on the reader's thread, without a hand-off, raised the wait from 1.4 ms to 11.6. One read in flight had a `spool` p99 of 113 against 59.

## One stream at 60,000 writes/s

With the leader on a machine that has no reader, and the readers' connections off the network, **the stream kept up before these changes too**. The network's speed changed more between runs than the builds differ:

| Build | The source's write p99 | Own share p50 / p99 | Confirmation p50 / p99 | Check |
|---|---|---|---|---|
| Before, with timestamps, a profiler and two trial variants | 71 | 48 / 125 | 71 / 164 | No violation |
| After | 24 | Lost | 38 / 77 | Not known |
| Before, directly afterwards | 20 | 26 / 73 | 39 / 89 | No violation |

The second run was ended while it wrote its result, and only the first part of that file could be read. An earlier pair of both builds was ended before its check had finished, and left no figures.
So the kept code has no complete run at this rate, and the comparison is one pair. The own share of 100 ms was met in the last run, and not in the first.

## Catching up

A stream of 30,000 writes/s is paused for 15 s beside a second one. It then read at 2.0 times the live rate before the changes and at 2.9 times after them, in one run each, neither of which had a violation. The second had slices of 64 KiB. **That misses the target of 4.**
Its leader's machine then sent 94 MB/s, most of it on the two connections to its followers, which is close to the limit of one connection each. A rate of 4 needs about 75 MB/s to each follower, so on this network it needs entries
that are divided between connections and put in order by the follower. That was not built. The target's stream reads half of the source, and was not run again.

## Elections

No leader changed under load in these runs, so the earlier changes were not reproduced and are not explained. The earlier layout put a reader, its connection to the source and the leader on one machine.
A leader that steps down logs that, but a follower that started an election logged nothing. It now does.

## A deposed leader that outlived its successors

Seed 73 of `keepsPromisesWhileRulesChangeInPlace` took 46.2 s to recover at 605b0bf3. The model's log has no terms, so only the hash chain rejects a deposed leader, and only after an entry of its successor. During a scan that found no
difference, a new leader's first entry was its keepalive after 1 s, and the deposed leader's keepalive always came first. So about 45 successors in a row were rejected, and each canceled the deposed leader's requests at the scan workers meanwhile.

My first fix let the workers refuse the earlier leader. The recovery then took 125 s, because the earlier leader was the only one that could commit. Now a leader that takes over a snapshot appends an entry at its first sentinel event, as one
that takes over a streaming state already did. That shifts the seed's random draws, so the evidence is `endsDeposedLeaderWhileScanAppendsNothing`, which fails without the change. In a real cluster, Raft's terms already end the deposed leader.
