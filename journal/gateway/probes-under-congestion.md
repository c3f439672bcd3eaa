# Detecting a failed node while the network is congested

## Problem

[No run of the peak behind HAProxy had finished](../measurements/failures-at-peak.md#behind-haproxy): its checks failed with `Layer4 timeout` and marked healthy nodes down.
All runs below used virtual machines with a tunnelled network, and each ran **once**.

## Cause

A quarter of the peak ran on three service machines with nine nodes, behind two machines with six HAProxy processes each. Extra servers of weight 0 gave the first
run the peak's number of checks. Every machine recorded its kernel's counters each second, and the load balancers sent 50 UDP echoes a second to each service machine.

| On one load balancer's machine, each second | Steady load | The five seconds after a service machine was killed |
|---|---|---|
| Packets sent | 24,000 | 58,000 to 89,000 |
| Packets dropped by the tunnel's transmit queue, which holds 2,000 | 0 | 5,700 to 41,000 |
| The slowest echo of a healthy machine | 5 to 22 ms | Up to 951 ms |
| Idle cores of 8 | 6 | 2.5 to 4.6 |

The failed node's reconnecting clients congest the network. A check needs a new connection within 250 ms, the smaller of `inter` and `timeout connect`, so one lost SYN or
a full queue fails it, and two such checks mark a node down. The six healthy nodes were marked down 134 times, 128 of them for `Layer4 timeout`. The healthy machines'
counters that were read showed no overflow of an accept queue. During the first snapshots, checks also failed with `Layer7 timeout` on the busy nodes; that was not traced.

The earlier attempts had a third more clients on each load balancer's machine, and failed without any fault. That was not reproduced. Here the tunnel's single thread already used 55 to 60%
of a core under steady load, so it probably was their limit too.

## Options

| Option | Outcome |
|---|---|
| Longer timeouts or a higher `fall` | Not built. A check's connect timeout cannot exceed its interval, so HAProxy can tolerate a lost packet or a long round trip, but not both |
| Treating the bytes of a node's streams as signs of life | Not built. Even with `option contstats`, HAProxy's source updates a stream's counters only every 5 s |
| [Probes from the script](../../deploy/README.md#when-a-node-has-failed), on open connections, overlapping, with a limit that grows with the other nodes' delays | Chosen. Its three parts were not measured separately, but `InstallationIT` has a case for the first two, and for the third the pause of all nodes |

With the new script, the same layout had a pause instead of the kill, and no extra servers. The inspected machine dropped up to 41,000 packets a second and its echoes took up to 837 ms. It marked the three paused nodes down
and no other. Both small runs left more clients than the remaining nodes had file descriptors for, so they gave no latencies.

The probes go through a `listen` section, so HAProxy still verifies certificates and follows DNS. Keeping their connections open exposed another fault: HAProxy pools no connection to a
server once a quarter of its file descriptors are in use, so each checkpoint request opened a new one. A load balancer's machine now opens about 3 connections a second instead of 950, of which 860 were checks.
Before 36 mock nodes without TLS, on a shared machine, the script took 3% of a core with one thread and 16% with 16 threads, which share one lock for Lua.

## The peak

`peak.yaml` with a tenth of the hot data ran on twelve machines of 8 cores, each with one full node and two gateway-only nodes. Twelve machines of 4 cores ran four HAProxy processes each, with TLS only for the probes.
One machine was killed and started 15 s later. About a minute after it was ready, another machine was paused for 10 s. The service was that of release 0.3.0, apart from a refactoring.

In all three runs there was **no violation, no re-snapshot and no request that timed out, and no healthy node was marked down**, also when all clients closed their connections at the end and
the machines dropped 600,000 packets in a second. In the last two runs, whose faults were timed exactly, a killed node was down after 0.3 to 0.9 s, and a paused one after 1.0 to 1.25 s. The source's write p99 was 42 to 56 ms.

| Clients on a data-centre link, 15 s around the fault; p99 / max in ms | Kill, others | Kill, own | Pause, others | Pause, own |
|---|---|---|---|---|
| `leastconn`, retry delay of 200 ms | 381 / 648 | 2,731 / 2,731 | 2,097 / 5,717 | 15,794 / 16,234 |
| `random(2)`, retry delay of 200 ms | 487 / 869 | 2,668 / 2,668 | 356 / 3,580 | 4,620 / 6,054 |
| `random(2)`, the default retry delay of 5 s | 463 / 774 | 7,340 / 7,495 | 289 / 2,052 | 9,634 / 10,037 |

The columns "own" have only 72 to 285 samples. Between the faults, the second run had 50 ms at the median and 111 ms at p99.
**The targets are not met**: 300 ms and 1 s for the others, and 2 s or 7 s for the failed machine's own clients.

- **`leastconn` was a second fault.** The restarted machine had no clients, so nearly all 33,000 of the paused one went to it. Its accept queues overflowed up to 62,000 times a second, and clients got 41,620 answers of 503.
  `slowstart` does not help once it has ended. With `random(2)` that machine accepted 5,500 connections and another one 2,800, no accept queue overflowed, and there was one 503. Round robin was not tried: by calculation,
  the last node of a rolling restart would hold 2.6 times its share.
- **The pause's remaining tail is probably the restarted machine.** It had never served a client, because the workload's clients do not reconnect by themselves. It had under one idle core of eight in the seconds after they arrived, and
  was the only one to refuse requests as overloaded. A pause without an earlier restart was not measured.
- **After a kill, the own clients' wait was not traced.** The killed machine dropped 50,000 or more of the packets that closed its connections, so some clients learn of the crash only from a retransmission or from the script, after 1.2 s.
- **The others' tail is CPU**, as [before](../measurements/failures-at-peak.md#attribution). In the second run the causes were the run queue (64%) and compaction (15%), in `spool`, `evaluation`, `feed` and `raft`. The service rose from 30 to 51 cores.

## Requests with neither an answer nor a reset

Without a load balancer, about 20 checkpoint requests waited for their timeout of 30 s after a machine was killed. To find out why, a machine of the small layout was paused and killed a second later.
Its kernel reset 103 connections that had an unread request, in the same second in which it dropped 47,000 outgoing packets. 19 s later the clients still had 26 established
connections to it, while it had only sockets in `TIME-WAIT`. The nine that were inspected had no unacknowledged data.

TCP repeats a FIN but never a reset, and a client that only waits sends nothing that would provoke another one. A killed process cannot prevent this, and a shorter timeout
in the benchmark's client would only hide what an SDK does. The script therefore also closes the connections of a node that refuses its probes, however congested the network is.
