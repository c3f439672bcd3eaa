# Health from what clients experience

## Problem

`problems` was a list of sentences about streams and unreachable nodes. It was empty with every gateway drained, a p99 of 1.5 s, 35 refused
requests a second, an unreachable JWKS URL, an expired certificate or a disk 90% full. The dashboard turned red for any sentence, including
the snapshot of a routine deployment. The latency chart was the sum of the live nodes' samples, so a node's failure changed its past.

## Decisions

These options were compared by reasoning, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where conditions are derived | On the node that is asked, from all nodes' reports and a linearizable metadata read | On the coordinator: there is none when it matters most. From the local metadata: a copy with an older partition map ignores every replica that follows the newer one, and reports its partitions as under-replicated |
| Who records events and exports the metric | The live node with the lowest ID. Two nodes can do so during a partition, which repeats an event | Every node: N status collections of N nodes every 2 s, and N copies of each event |
| Latency and failures | At least two 2 s intervals. Slow confirmations end with the first fast interval | A percentile over a window: one failover would keep the page red for the whole window, and delay each step of a rolling restart by as much |
| Partitions without any copy | The gateways' failed reads | A count of partitions with no copy: it is also positive for a moment after each deployment, before the new stream's replicas exist |
| Latency history | The metadata members keep the sums, and the sum over the most nodes wins | Every node pulls from every node: quadratic. In the browser: lost on reload |
| Refusals of a token whose signature is wrong | Kept under the claimed user, marked, in a separate share of the memory | Dropped: a wrong signing key is a common reason for a stuck client. In the same share: anonymous requests could evict real histories |
| `problems` | Every condition's message, including `info` | Only warnings and critical ones: a script that waits for an empty list after a deployment would go on during the snapshot |

## Found on the way

- A load balancer's failed readiness probes were counted as clients' failed requests, so a drain would have been critical.
- A JWKS fetch that failed after an unknown key ID was not repeated until the keys were five minutes old, so its condition would have outlasted the fault.

## A slow source was never healthy

An independent model tester found `SLOW_CONFIRMATIONS` as a permanent warning from 100 ms of delivery, and as critical at 1,000 ms. The runbook's rolling restart waits for an empty
`problems`, so it could not proceed. The limits now apply above three round trips of the source, which each reader measures with a barrier of its own every 2 s while clients request checkpoints.

| Option | Result |
|---|---|
| Subtract the stage `delivery` | Rejected by reasoning: it ends at the stream's cursor, so a slow spool or leader would excuse itself |
| A setting for the expected latency | Rejected: the default would stay wrong |
| Excuse any latency of the source | Rejected: under a bulk update both readers lag by seconds, and clients are affected. Above 1.25 s nothing is excused |
| The lowest value of all nodes, each kept for 32 s | Built. The first run at 100 ms still had the warning. The likely cause was a value from before the source slowed down, on a node that no longer probed |
| The same, but 0 from a node without a sample for 4 s | Chosen. Three runs of that case had no condition |

On the simulator, with three nodes, writes of 15 to 20 ms and a machine under other load. Each row is one run unless stated:

| Delivery | p99 at 30 edits/s | p99 at 2 edits/s | Conditions |
|---|---|---|---|
| 100 ms | 273 to 330 ms in three runs | 268 ms | None |
| 300 ms | 550 ms | 677 ms | None |
| 1,000 ms | 1,239 ms | 2,071 ms | None |
| Uniform from 100 to 1,000 ms | 1,094 ms | | None |
| 2,000 ms | 2,197 ms | | `SLOW_CONFIRMATIONS` and `STREAM_LAGGING`, critical |

The p99 was at most 2.9 times a write plus a delivery, hence the factor of three. The cost is sensitivity: with a delivery of 1 s, the service's own share is reported only from 1 to 2 s on.

The same tester saw `SOURCE_UNREACHABLE` while a bulk update made the readers time out. If the source has acknowledged a bump in the last 4 s, that condition is now `SOURCE_READS_FAILING`.
