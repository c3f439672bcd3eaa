# Nodes that are slower than their peers

## Problem

A leader that was limited to 0.2 cores kept its streams for 25 s or more, with a p99 of 0.7 to 1.1 s against 16 to 18 ms. `LeaderWatchdog` saw a quorum and a disk that kept up, and no condition named the node.

## Options

The first three were rejected by reasoning, not by measurement.

| Signal | Result |
|---|---|
| The leader's round trips to its followers | They cannot tell a slow leader from slow followers or a slow network |
| The delay of an existing timer | A timer of 100 ms runs in phase with a quota's period, and is then never late |
| The node's median delay against its peers' medians | When the whole machine slows down, one node's median crosses the limit first, while the others' are still near zero |
| **The node's median against its peers' fifth-highest of 32 delays, at random intervals** | Kept. In `SlowNodeDetectorTest`, a quota of one fifth is found within 4 s in 100 of 100 trials, and no node is found under a shared quota, random delays or pauses |

A limit of 10 ms is a third of the median delay under that quota. A node can be slow only while it leads, so it waits before it leads again, and the wait doubles.
A slow node still campaigns, because it may have the only complete log.

## Results

Six nodes and six streams on MongoDB, with one node stopped for 80 of every 100 ms. Each cell is one run, and status was polled once a second.

| | First version, load average 17 | Final version, load average 180 |
|---|---|---|
| A leader's streams have moved after | 5 s | 4 s |
| Their later p99, and that of the other streams | 11 and 12 ms | 165 and 168 ms |
| The sentinel writer's role has moved after | Never: every stream's median rose from 8 to 44 ms | 4 s |
| Healthy nodes that were named | None | None |

The first version left the writer where it was, and waited ten more ticks before a hand-over. The final one lists slow nodes in the metadata, where the writer's order reads them.

Five nodes, the source and the generator also shared three cores for 280 s of snapshots and connecting clients. None of 79 statuses named a slow node. That run ended before its steady load.

## Who moves the leaders

The results above are those of release 0.6, in which each leader left by itself. At the full peak that [moved them as a herd](../bugs/cluster/bug-slow-node-sheds-all-leaders.md).
These options were compared by reasoning.

| Option | Result |
|---|---|
| Each node moves one of its groups at a time | It cannot know the successors' load, or that another node is moving a group there |
| The coordinator changes the preferred leaders | They say nothing about the actual leaders, and the planner would have to restore them after each wait |
| **The coordinator asks the nodes what they lead, and commands one transfer** | Kept. It stores nothing, and sends nothing unless a node is slow. Leaders return by the usual rule |

## Limits

- A node is not found if half of its peers are slow too, or if it runs for about half of each period or more.
- The leader of a snapshot stays, as it does with a slow disk.
- The slow node's own clients still wait: a median of 64 ms against 8.
