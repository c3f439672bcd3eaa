# Failures at the peak

## Problem

While a machine crashes or pauses at the peak, the other machines' clients should see a p99 of 300 ms and a maximum of 1 s. They saw a p99 of 1.8 s.
**The changes below do not reach that target**, nor the 250 ms of a restart, nor 2 s for the failed machine's own clients.

## Runs

`peak.yaml` with a tenth of the hot data ran on twelve virtual machines of 8 cores with a tunnelled network. Each machine had one full node and two
gateway-only nodes. Clients had an SDK's timers with a retry delay of 200 ms, and chose their nodes themselves, because [no run behind HAProxy finished](#behind-haproxy).
For the pause, a machine's processes were stopped and killed a second later, which is when the load balancer would close their connections.

Each build ran **once**, on the same machines but for one. The second build has the changes below and also unrelated ones to Raft, rows and feeds, and the
source's write p99 was 76 ms in the first run and 34 ms in the second. The leaders' placement differed too. The table therefore shows no single change's gain.

| Clients on a data-centre link; p99 / max in ms | Others, 00fb5d1 | Others, after | Own, 00fb5d1 | Own, after |
|---|---|---|---|---|
| No fault, while a machine catches up | 173 / 280 | 127 / 216 | | |
| Kill of a reader's machine | 1,802 / 2,614 | 926 / 1,807 | max 3,333 | max 3,221 |
| Pause of the sentinel writer's machine | 647 / 1,693 | **1,319 / 2,260** | p90 3,310 | p90 3,408 |
| Graceful restart of one machine, 27 s | 680 / 4,632 | 299 / 483 | 1,581 / 2,623 | 700 / 728 |
| Kill of another machine, seconds after the restarted one was ready | 2,933 / 12,195 | 1,286 / 11,238 | p90 8,847 | p90 11,207 |

Neither run had a re-snapshot, and the second had no violation. The first had two of `no_silent_resnapshot`, one of them before any fault. They were not investigated; key probes
could then start scans for deletes that were still in flight. In both runs, about 20 checkpoint requests got neither an answer nor a reset, and waited for the client's timeout of 30 s.

## Attribution

The traces put the tail on **one or two machines that are out of CPU: those that took over a leader**.

- In the first run, one machine had 89% of the slowest confirmations' excess. In the second, `evaluation`, `spool` and `raft` had 87%, and the causes were the run queue
  (63%) and compaction (32%). `feed`, which includes the resubscription, had 5%, and `submit` 5%.
- Such a machine had about one idle core in the seconds after a fault. Gateway threads took 1.0 to 1.3 cores instead of 0.6, the JIT compiler up to 1.5 instead of 0.2, RPC threads 0.8 and
  storage reads up to 1.2, beside the new leader's backlog and the tunnel. The whole service rose from 28 to over 50 cores for two or three seconds, in both runs.
- Streams share their three members: there were four groups of three nodes. A failed node's leaders can move to only two machines, which must also both answer every append.
- A restarted machine is saturated for 25 s or more, and its three JVMs compile on 2 cores. The clients that reconnected to it in the last fault waited up to 12 s. HAProxy's `slowstart` exists to avoid that.
- In the first run the sentinel writer's role returned to such a machine. For about 20 s, `submit` had a p90 of 60 to 380 ms, for all clients.

## Changes

| Change | Reason | Evidence of its own |
|---|---|---|
| Followers campaign as soon as the leader's connections close, and feeds leave it at their next tick | The kernel reports a crash at once; the timer waited 350 ms | None beyond the timers |
| The writer's order prefers the node whose last restart is the earliest | See above | `submit` had a p90 of at most 41 ms in the same seconds of the second run |
| `ConnectPacer` starts a twentieth of the waiting connects at each tick, at least 10, and users with a recent checkpoint request first | A gateway started all 1,000 reconnections in one tick | **None, so it is reverted** (05ae7a6). The peak of cores did not fall. The minimum lets a gateway with eight rule sets start 800 connects a second, which is probably too many |
| `LeaderSearch` is deleted; a feed leaves a silent member after 300 ms instead of 450, and waits for the election at a follower | [Its gain was within the noise](../gateway/failover.md#the-other-machines-clients) | The pause got worse. Its excess was in `spool`, `evaluation` and `raft`, and `feed` had a p90 of 96 ms against 68 |
| The connection rebalancer is deleted | It had no measured gain, and each episode is another wave | |

A fixed rate of connects was rejected: at 500 a second, a node's 33,000 clients would need longer than their timeouts after a restart of the whole cluster.

Not tried, in the order that the attribution suggests: a lower CPU priority for storage and compiler threads; a slower `ConnectPacer`; members that differ
between streams, with the least loaded follower campaigning first; a standby subscription at a follower, which could gain at most the 5% of `feed`.

## Behind HAProxy

A process had 20,000 file descriptors, so 400,000 clients needed 48 HAProxy processes, each of which checks 36 nodes four times a second. Three attempts gave no figure.

| Setup | Outcome |
|---|---|
| Four machines, checks with TLS | Checks failed for all nodes at once, and a failed check is repeated five times as often. The clients needed up to 77 s instead of 30 to connect, and missed the start time |
| Six machines, checks without TLS | The same, with `Layer4 timeout`, during the setup's connects |
| The same, with 400 connects a second in each generator process instead of 1,000 | All clients connected in 50 s. Under load, the six processes that were inspected marked a node down 240 to 460 times each for `Layer4 timeout`. The generators had not finished their drain when the run's time limit ended them |

HAProxy itself used 1.0 to 1.4 cores on each machine, and about half of each machine was idle. The likely cause is that the tunnel delayed new connections by more than the
300 ms of `timeout connect`. The shipped timeouts were left alone, because longer ones add directly to the wait of a paused node's clients.
[Later runs](../gateway/probes-under-congestion.md) found the causes, also of the requests without an answer, and held the peak.
