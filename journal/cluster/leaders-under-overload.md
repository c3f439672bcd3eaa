# Leaders on overloaded nodes

## Problem

After [a restart of all nodes](../measurements/collapse-at-small-scale-0.7.md), leaders stepped down 18 to 55 times, and often nobody was served for 150 s. A restarted stream admits clients once
one leader has seen its own barrier and then a checkpoint above the clock. Both are behind the backlog, so a term must last about twice the lag, which was 20 to 60 s.

## Where the silences came from

Four cold nodes shared each core, which was always busy.

- **Not from the collector.** That was the first guess. A full node spent 15% of the time in safepoints, but none took over 250 ms.
- **Probably from the scheduler.** The heartbeat thread needs 2 to 3% of the core, and competes with dozens of runnable threads. Every member was silent now and then, so no successor did better.
- A run of 36254ada had 36 step-downs, 101 campaigns and 11 hand-overs. Reading Ratis showed two further step-downs that no log records: after a pause of the process of 600 ms, and when a majority's replies are 700 ms old.
- A new leader counted its followers as silent for 700 ms already, so they had 200 ms to sync the new term and answer.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Every real failover pays for them |
| A higher priority for the heartbeat thread | Not built. Raising one needs a privilege, and lowering all others would yield to the machine's other processes |
| A timeout from the gaps between the leader's heartbeats | Not built. It would also keep a slow leader among healthy followers |
| **A timeout from the member's own delays** | Kept, in `LocalDelayTracker`. A member that has been as silent itself would do no better. It is the local health of Lifeguard, applied to Raft |
| **No step-down while the other voters cannot form a majority** | Kept. After the loss of a zone, a step-down can only end in the same two members' next election |

The factor of three is one delay for each leg of a heartbeat and its reply. No other factor was measured. With it, delays below 130 ms change nothing. The limit of 5 s is that of a silent connection.
Votes are never delayed, and neither is a campaign against a leader whose connections have closed. A pre-vote of another follower ends the wait, because only the delayed member may have the complete log.

## Results

Twelve nodes on three cores restart under 12,500 clients. A run ends when a quarter of them are served, and fails after 150 s. Other work shared the machine, whose cores had steal time, so the counts say more than the times.

| Version | First client, s | A quarter, s | Step-downs | Campaigns | Hand-overs | Moves |
|---|---|---|---|---|---|---|
| An earlier build of 0.7.0, with a profiler | 97 | **Over 150** | 37 | 91 | 4 | 7 |
| 36254ada | 142 | **Over 150** | 36 | 101 | 11 | 0 |
| Elections and step-downs follow the delays | 88 | 142 | 1 | 8 | 18 | 13 |
| Hand-overs too, with a profiler | 93 | 129 | 0 | 7 | 1 | 0 |
| No move before the verification, or while most nodes are slow | 114 | 140 | 0 | 14 | 4 | 1 |
| The same, with the later changes on main | 101 | 126 | 0 | 0 | 0 | 3 |
| 2e165db9, which also has cheaper connects | 71 | 95 | 0 | 0 | 0 | 2 |
| 36254ada again | 104 | 134 | 18 | 53 | 13 | 0 |
| 2e165db9 again, at a load average of about 100 | 119 | **Over 150** | 1 | 13 | 3 | 0 |

The two rules against moves showed no gain and [caused bugs](../bugs/cluster/bug-unverified-metadata-leader-never-moves.md), so they were removed again.

The remaining time is CPU: 30 to 40 s until the nodes listen, and then a backlog that gets under half of each core, while the gateways use the rest for their compilers and their waiting clients.
**So the leaders stay, but the limit is not always met.** In the last run, 1,390 clients were served after 150 s. Calls between the full nodes failed for tens of seconds, probably because their two data loops each had
under 4% of a core. One member could not even compare its log. Giving those loops priority over the other threads was not tried.

When one zone of three was killed under 20,000 clients, the others kept all of theirs in both runs, with no step-down. Confirmations had a mean of 315 and 6,605 ms, against 3,052 on 36254ada, and the second run ended with 16,326 clients served.
Both scenarios passed without their fault.

## Cost

Three processes of `RaftBenchmark` had one group. Both releases ran at the same time, thirty processes on eight cores of a busy machine. The time is from the fault to another leader's first commit.

| ms | 36254ada | With the change |
|---|---|---|
| The leader is killed | 906; 958; 461 | 625; 823; 394 |
| The leader is paused | 537; 716; 979; 740; 554; 501 | 738; 662; 746; 530; 616; 532 |
| Changes of leader when all three pause for 1.2 s | One in each of six trials | None |
| The leader is killed 3 s after that | 126; 118; 132 | 102; 87; 211 |
| **The leader is paused 3 s after that** | 368; 379; 375 | **3,594; 3,689; 3,680** |

So for 15 to 30 s after a delay of *all* followers, a hung leader is replaced after three times that delay. A leader that has lost one follower's connections, and is then cut off from the other, steps down after 5 s instead of 0.6 s.
