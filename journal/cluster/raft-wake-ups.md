# Messages, wake-ups and threads of the logs

## Problem

[The profile of a small load](../measurements/idle-and-small-load-profile.md) gave the RPC loops 20% of the CPU, the replicator's threads 19% and Ratis 11%, and the guess was that most of it is wake-ups and system calls.

**That guess was wrong, and the changes below save messages and threads, but no measurable CPU under load.** At a tenth of the peak, writes to sockets were 2.5% of all samples and waiting in `epoll` 1.9%.
The replicator's threads mostly compress rows and read the index. Ratis's own threads had 8.5%, of which the log's writes and syncs were 3.9%.

## Each change

Three idle nodes with 50 rule sets, on a shared machine. Each row is one run with two windows of 8 s, and includes the rows above it. Threads that no change touched varied by 10% between the runs, so rely on the counts.

| | Cores without the compiler | Messages a second | Wake-ups of the RPC loops a second | Threads of streams' executors |
|---|---|---|---|---|
| Before | 1.52; 1.32 | 7,620; 7,690 | 3,050; 3,070 | 150 |
| A leader probes its members' disks only while one declines leadership, and a follower's executor ends its thread | 1.38; 1.22 | 7,020; 6,840 | 3,420; 3,230 | 50 |
| One task sends a tick's heartbeats, and a follower answers them without Ratis's thread | 1.41; 1.33 | 6,880; 6,860 | 2,670; 2,680 | 50 |

The first change removed all 800 probes a second. The second lowered socket writes from 4.3% to 2.8% of the samples, and Ratis's reply threads from 4.7% to 2.1%. It also skips waking Ratis's commit thread for a reply that
cannot advance the commit index, which was not measured alone.

Status now asks a stream's preferred leader first. One pair of runs at a tenth of the peak, on an overloaded machine, compared all of these changes together. Both had zero violations and both missed the workload's limits.

| | `replicator.probeMember` a second | `replicator.getStatus` a second | Cores without the compiler |
|---|---|---|---|
| Without | 222 | 306 | 3.88, in a starved run with fewer entries |
| With | 26 | 120 | 3.97 |

## Not built

| Option | Why not |
|---|---|
| One heartbeat message for all groups | The frames to one peer already share a write. Ratis must still receive each group's heartbeat, or its follower campaigns, and it hands each one to a thread of that group. So idle groups still send 40 frames a second each |
| One append message for each peer | Each stream appends about 25 times a second at independent times, so a batch would have to delay entries |
| No timer for each call | Netty's timers need no system call, and were not among the profile's largest items |
| Fewer entries | 240 of 295 a second are the checkpoints of `checkpoint_interval`, for which propagation waits |
| No threads for each member | Ratis 3.3.1 starts at least six for each server, and has no interface for a shared executor. Two of them also wake 13 times a second when idle. One server for all groups would save two, but members could no longer restart one by one |
| One reply thread for each group | Ratis also runs the blocking call of a leadership transfer on that pool |
| A shared pool for the leaders' executors | It would save one of a stream's 20 or more threads, and add a hand-off to every timer |
| No zeros in segments | Ratis truncates each new segment and fills it itself, so segments cannot be reused. Without the zeros, a script's sync of 4 KB took 0.40 to 0.83 ms at the median instead of 0.27 to 0.42, in three alternated runs. That confirms [the earlier decision](../measurements/event-to-disk.md#preallocation-stays) |

## What remains

With 50 idle rule sets, each stream's own listing of collections took 6% of the samples, and the leaders' supervision 7%.
