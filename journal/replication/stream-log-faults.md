# The log with its feeds and replicas under faults

## Problem

The log's fault tests used a list as their state machine, and the tests of feeds and storage used a fake log. Only the tests with real processes combined
them, and those neither drop single messages nor tear files.

## Design

`StreamLogFaultTest` runs three nodes in one JVM, with the production metadata group, placement, stream log, document index, feeds and storage. A writer of random
entries replaces the replication protocol. A seed chooses the order of thirteen faults, their targets and their durations. Every push, latest head and bucket summary is
compared with the committed entries, and at the end so is every operation in every replica.

| Question | Choice | Rejected |
|---|---|---|
| Where messages are lost | A TCP proxy that parses frames, so every RPC method is affected and the product needs no hook | Wrapping the handlers, as `NetworkFaultTest` does, which needs a hook in each service |
| How a node crashes | Its directory is copied while it runs, the ends of the copy's files are torn, and the copy replaces the directory | Closing the node, which flushes its stores |
| Determinism | A seed repeats the faults, but not their timing | One simulated thread, which Ratis and RocksDB do not allow |

## Results

No run lost an entry, returned a wrong result or failed to recover. 41 seeds ran with the first eleven faults, and 138 with all thirteen, of which the last 45 also repeated entries.
Those 138 committed over 160,000 entries and sent over 200 snapshots. A seed took 17 to 66 s in the runs that were read, on a machine with a load average of 25 to 60. The default run has one seed and the
planted defects, and took 58 s on two cores.

The logs of those runs showed two faults that no check covers:

- **A starting node could refuse a call with `RPC_VERSION_UNSUPPORTED`** (twice), when it registered the handler between two lookups. It now answers `RPC_UNAVAILABLE`. No test forces that race.
- **Two threads of Ratis wrote a member's term file at once** (once), and one write failed. In Ratis 3.3.1, `LeaderElection` synchronizes on a wrapper of the server instead of the server, so a candidate
  can start a term while it answers another candidate. [bug-election-with-stale-votes.md](../bugs/cluster/bug-election-with-stale-votes.md) has the consequences and the fix.

The first version failed on every seed, because the test was wrong: it expected the requests of the entry that ends a snapshot in that entry's gap, and a feed sends them in the next push.

The test plants four defects itself. Seven more were planted once in the production classes:

| Defect | Seeds that failed |
|---|---|
| `QuorumTracker` announces an entry without a majority | 1 of 2 |
| The subscriber ignores a missing push | 1 of 2 |
| The subscriber acknowledges a bucket before the member has added it | 2 of 2 |
| `LogInspector` leaves a torn tail | 2 of 2 |
| The state machine accepts every entry | 0 of 2 at first; 2 of 2 once the writer also repeated entries |
| The appender never lowers a match index | **0 of 2** |
| The log is purged up to the applied entry, whatever has been flushed | **0 of 7** |

One seed therefore misses some defects. `StreamStateMachineTest` fails for the last one. `RestartTest` and `ReplicatedLogTest` both passed with the defect of the match index,
so `RatisInternalsTest` has a new assertion that fails for it.

## Not covered

- Changes of a group's members, which `RandomFaultTest` covers without feeds.
- A partition that begins before a member with a torn log has caught up. The log may then lose entries, and [reports that](../cluster/restart-rule.md) as an unverified recovery.
- A pause of a whole process. The test stops a node's frames and event loops, but not its other threads.
- `StreamMember`, which needs a source. The test has its own `StreamStateMachine.Owner`.

## Fakes

`ModelFeed` filtered and merged entries in its own way. For example, it delivered entries without relevant operations one by one, and never resumed on another member.
The gateway's simulation now runs `BucketFilter` and `BucketSubscription`, and its tests passed unchanged.

`ModelLeader` and `StreamLeader` now share `ProtocolDriver`. The model had reported the position of a retired stream, which the product does not. The loop that fetches events is still
written twice, because `ChangeFetcher` blocks its thread, and the model's loop does not wait for append capacity.
