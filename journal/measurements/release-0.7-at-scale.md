# Release 0.7 on many machines

## Questions

One machine holds a tenth of the peak's clients, has no packet loss and no limited links. It cannot answer these:

1. Does the cluster now survive a lost zone and a restart of all nodes with 400,000 clients, with and without the shipped HAProxy? Release 0.6 did not.
2. How long do the streams need to catch up after a source failover of 12 s, and what limits them?
3. Where does a confirmation's time go at the peak, before and after this release's work on speed?
4. Does the new reader fall behind where that of 0.6 keeps up, on the same machines? Does the cluster recover from a source outage of two minutes and from a rolling restart?

## Method

Twelve virtual machines of 8 cores in three zones ran one full and three gateway-only nodes each, with default settings. Ten ran the simulator with three voters, and eight the generator. Runs behind HAProxy had 60 of its processes on ten more.
The traffic was that of `failover.yaml` with 8 GB of retention: 400,000 clients with a retry delay of 200 ms, 29,000 writes/s and 833 edits/s. The benchmark's clients repeat a checkpoint request while their stream is down, which an SDK does not.

**Every run has a source write p99 above 20 ms, so none is valid, and each is a single run.** Only runs 4 and 5 shared their machines, and the hosts took 0 to 55% of a machine's CPU time, differently in each run.
Latencies and cores therefore cannot be compared between runs. No run had an early answer, a torn or lower checkpoint, or a leaked row. The violations are requests and clients that were still waiting when the drain ended.

| Run | Build | HAProxy | Faults | Violations |
|---|---|---|---|---|
| 1 | 36254ada, before the work on speed | No | Source failover; zone; restart | 524,226 |
| 2 | 28f81850 | Yes | Zone; three machines restart in turn; a slow zone; re-snapshot | 553,497 |
| 3 | 2e165db9, with the pipelined cursor | No | As run 1 | Some: one generator counted 2,502. A result file was fetched too early, so there is no report |
| 4 | 3e7f9e26, with the follow-up rounds | No | Source failover | 352,235 |
| 5 | 0.6.0, on the machines of run 4 | No | The same | 0 |
| 6 | b023ff86 | No | As run 1 | **0** |
| 7 | 3a90300c | Yes | Zone; restart; re-snapshot | **0** |

## Recovery

| Fault | Before | Run 6 | Run 7 | Target |
|---|---|---|---|---|
| A zone is killed: its clients are back after | 25 s in run 1 | 15 s | 25 s | 45 s |
| The other clients' p99 meanwhile | 5.4 s in run 2 | 1.4 s | 1.4 s | 2 s |
| All nodes restart, 15 s after a kill: the first client | None in 195 s in run 1; 95 s in run 3 | 82 s | 139 s | |
| All clients | | 142 s; the writes ended at 135 s | 193 s; a re-snapshot began at 160 s | 90 s, **missed** |
| The median stream is current; the slowest | | 98 s; only after the writes | Both overtaken by the re-snapshot | 120 s, **missed** |
| A source failover of 12 s: further time until the median stream is current; the slowest | About 75 s; 118 s in run 1. Over 68 s in run 5 | 27 s; 35 s | | 5 s, **missed** |
| All streams re-snapshot under the writes | Ten had not ended after 320 s in run 2 | | Ten ended within the 200 s of writes, and all in 210 s | |
| Failed requests at the nodes meanwhile | 9,800/s | | 8,200/s, about one for each waiting request in 18 s | One in 10 s |

No leader stepped down in run 6, or before the re-snapshot of run 7. In run 1 a disk stalled while the zone was down, which cost the metadata and three streams their quorum.

- **Run 4 failed without a fault.** Both readers' machines lost 41 and 46% of their time to the host, had no idle core, and read 0.6 times the write rate from the first second on. Release 0.6 then kept up on the same machines, with 187 / 922 ms.
  Its readers' machines lost 27 and 8%, and the first of them also fell behind. Runs 6 and 7 kept up with nearly the code of run 4. So the host is the probable cause, as [three later pairs](#three-pairs-with-060) confirm.
- **A slow zone**, with 50 ms and 1% loss for 30 s, gave 494 / 1,458 ms in run 2. About 13,000 clients reconnected during it.
- **HAProxy** took healthy nodes for failed in about half of its processes in run 2, mostly on machines that lost up to 49% of their time. It also refused checkpoint requests at once during the re-snapshot, probably at its limit of descriptors: clients saw 6.4 million 503 in that run. Neither was examined further.
- **Restarting three machines in turn** stopped confirmations for up to 39 s in run 2, because a [restarted reader](../replication/restarted-reader.md) delivered nothing for a minute. It [has not recurred](#a-source-outage-and-a-rolling-restart).

The profiles showed three loops that no smaller run had: [summary reads during a stall](../bugs/gateway/bug-summary-read-loop.md), [searches in a large segment](../bugs/replication/bug-linear-search-in-segment.md) and
[a re-snapshot's last range](../bugs/replication/bug-resnapshot-crawls-behind-inserts.md).

## Three pairs with 0.6.0

One set of machines ran f97e53ae and 0.6.0 alternately, without HAProxy, with a new seed for each pair and a source failover of 12 s. No run had a violation. All are invalid for the source's latency.

| Seed | Build | Confirmation before the failover | The source's write p99 | Cores | Highest stolen time | Until the median stream; the slowest lags under 2 s |
|---|---|---|---|---|---|---|
| 20741 | 0.7.0 | 205 / 700 | 54 | 29 | 23% | 18 s; 44 s |
| | 0.6.0 | 65 / 214 | 25 | 31 | 17% | 24 s; 26 s |
| 20742 | 0.7.0 | 95 / 234 | 29 | 30 | 33% | 17 s; 21 s |
| | 0.6.0 | 59 / 194 | 71 | 31 | 13% | 30 s; 66 s |
| 20743 | 0.7.0 | 76 / 145 | 45 | 32 | 15% | 22 s; 30 s |
| | 0.6.0 | 158 / 510 | 74 | 31 | 47% | Not within the 68 s of writes |

The new reader kept up in each run, and its median stream caught up sooner in each pair. Release 0.6 failed to catch up when its hosts took the most time, as run 4 had. The median confirmation is 30 to 35 ms higher in the quieter runs, which is the check after the bump.
In the first run, one node led two large streams on the machine that lost 23%, while both readers' nodes led none. Leaders are balanced by count, not by load.

## A source outage and a rolling restart

Both ran once on e38ce7f2, on the same machines, without a violation or a re-snapshot.

**The nodes were cut off from the source for 120 s** while the application kept writing. Clients stayed connected. The median stream was current 160 s after the link had returned, and the slowest still lagged by 73 s after 195 s.
For the first 70 s [the readers counted as failing](../bugs/replication/bug-recovered-reader-counts-as-failing.md), so seven cursors read the backlog instead of two. The fix has not run at the peak.

In that run, seven machines then restarted 35 s apart, **against the runbook, because a stream and a reader were still behind**. The first restart stopped that reader, and the second its stand-in. The other reader's host took 52% of its time.
Most confirmations then waited for 15 to 110 s, for about two minutes, and the cluster recovered by itself.

**In a second run, five machines restarted 115 s apart**, among them both readers and the third spool. A stop took 14 to 18 s. No sampled stream lagged by over 4 s, and confirmations took 289 / 1,491 ms over the ten minutes, against 193 / 565 before the first restart.

## Where the time goes

Windows without a fault, of 48 s and of 29 s in run 7. Times are p50 / p99 in ms. [The limits](where-the-time-goes.md#the-table) are those of 0.6, with [one further write](../source/follow-up-rounds.md).

| Phase of a confirmation | Run 1, before | Run 6, after | Run 7, after | Limit |
|---|---|---|---|---|
| Client to gateway and back | 5 / 44 | 12 / 164 | 10 / 227 | 3 |
| Gateway to sentinel writer | 2 / 23 | 13 / 156 | 2 / 16 | 1.5 |
| The wait for the bump in flight, and any round before the bump | 44 / 94 | 21 / 116 | 5 / 22 | 5 |
| The bump | 18 / 39 | 52 / 159 | 10 / 30 | 10.6 |
| Delivery | 7 / 23 | 4 / 30 | 6 / 21 | 3 |
| Reader to leader | 6 / 69 | 23 / 1,221 | 6 / 67 | 1.5 |
| Evaluation | 1 / 25 | 2 / 184 | 1 / 10 | 0.5 |
| **The check after the bump** | 83 / 181 | 175 / 639 | 33 / 98 | 19.6 |
| Raft commit | 5 / 39 | 13 / 508 | 4 / 17 | 3.6 |
| Feed | 3 / 34 | 9 / 299 | 2 / 22 | 1.5 |
| **The whole** | **195 / 414** | **401 / 2,507** | **89 / 360** | **50** |
| The application's own writes | 22 / 84 | 38 / 139 | 12 / 40 | |
| The whole in such writes, at the median | 8.9 | 10.6 | 7.4 | |
| The service's cores | 32 | 34 | 29 | |
| The machines' time in %: user; kernel; disk wait; stolen; idle | 25; 20; 1; 10; 44 | 25; 20; 1; 18; 37 | 23; 21; 1; 8; 47 | |

The machines differ more than the builds, so **these runs show no gain in latency or cores at the peak**. At a tenth they do.

| First snapshot | Run 1 | Run 6 | Run 7 | Run 7's re-snapshot under writes |
|---|---|---|---|---|
| 90%; the end, in s | About 45; 79 | About 52; 68 | About 44; 53 | About 165; 210 |

## What stands in the way

- **A confirmation** waits for two writes and a round in a row, each of which takes 10 to 50 ms here. The slowest 1% follow the host's stalls.
- **A source failover.** The application's repeated writes keep the source too slow for the service's timeouts for 11 s. The readers then need 15 s, and the slowest stream 9 s more.
- **A restart.** Logs open after 25 s, when the backlog is 40 s long. A stream [admits nobody before it has read it](../cluster/restart-time.md), at one to two times the write rate, while waiting clients and the compilers take about 20 cores.
  Streams with a backlog stay on one spool, each decodes every block again, and their index reads are cold. Spreading those reads over the spools is the next thing to try.
- **The readers' machines** also serve 33,000 clients and lead streams, so they saturate first.

## A tenth, against 0.6.0

One machine of 32 cores ran `peak.yaml --scale-down --cold-data 0 --hot-data 0.1 --warmup 40 --duration 30`, alternately, without a violation. Each cell has p50 / p99 and cores.

| Seed | 0.6.0 | 0.7.0 | |
|---|---|---|---|
| 20721 | 53 / 136, 4.8 | 27 / 55, 4.2 | b023ff86. The host stalled 0.6.0's run |
| 20722 | 19 / 45, 3.8 | 25 / 48, 4.0 | b023ff86 |
| 20723 | 21 / 52, 4.0 | 110 / 311, 6.0 | b023ff86. The host stalled its run |
| 20731 | 21 / 51, 4.3 | 28 / 63, 4.4 | 3a90300c |
| 20732 | 18 / 34, 3.6 | 28 / 52, 4.4 | 3a90300c |
| 20733 | 20 / 43, 4.0 | 28 / 51, 4.5 | 3a90300c |
| 7401 | 19 / 45, 3.9 | 27 / 60, 4.3 | 670a94b2, which has the fixes of stalls and procedures. Another machine |
| 7402 | 19 / 37, 3.9 | 28 / 48, 4.4 | 670a94b2 |
| 7403 | 20 / 41, 4.0 | 27 / 58, 4.4 | 670a94b2 |

[Before this work](cost-of-fixes-0.7.md) it was 39 / 69. The median is now 6 to 10 ms above that of 0.6.0, where a write takes 4 ms, with 140 sentinel writes a second against 83.
The later fixes leave that gap as it was. Their runs miss the workload's 4.2 cores, and two miss its 50 ms.

Four concurrent `updateMany` of 1.5 million documents on MongoDB gave a median of 4.8; 5.9; 4.2 s, against 4.1; 4.9; 4.3 with 0.6.0, alternately on a quiet machine. The source used 12 cores in both.
