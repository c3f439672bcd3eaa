# Independent check of release 0.4.0

A reviewer who wrote none of the code checked 850efaf4, before this release's work on speed. The reviewer is a language model, so every verdict here is model-labelled.
[The last section](#repetition-after-the-work-on-speed) repeats the check on the code of 163c8df2, and has two findings that are not fixed.

## Promises

The client and the checker are those of [the previous check](independent-check-0.3.md), which lists how a record is checked against P1 to P5. The reviewer read both, and added
that the source's final state must equal the last acknowledged write. The checker reported each of six corruptions of a clean record: a state that is no prefix
of the writes, an early answer, a lower checkpoint, a missing final row, a re-snapshot without an event, and a truncated record.

| Promise | Where it is made | Evidence |
|---|---|---|
| P1 to P4: every write once and in order, whole checkpoints, no early or lost answer, no lower checkpoint | The requirements, the README, [Guarantees](../../docs/guarantees.md) | No violation in the four recorded runs below |
| P5: a visible re-snapshot, with consistent data until it ends | The same | Each of 14 foreign writes of the sentinel caused one re-snapshot and one event for each stream. No run had an expired token |
| Partitions, pauses and a power loss of all nodes only delay the service | Guarantees | The runs on separate machines |
| A member can return with an empty disk | Guarantees | Two empty disks in the run with changes in place, and the replacement of a node |
| No re-snapshot while two of a stream's three members are down for five minutes, or when two machines lose power | [Ingest](../../service/ingest/README.md) | The runs on separate machines, at about 500 writes/s and not at the peak |
| A rolling upgrade from 0.3.0 keeps all promises | The changelog | The upgrade run, and finding 2 |
| Nodes can have different values of `cluster.failure_timeout` | [Cluster](../../service/cluster/README.md#failure-detection) | The run with 450 ms, 1 s and 5 s |
| A hot counter, three idle hours, unmodified SDKs, the README's figures | The requirements, the README | Not checked here |

## Separate machines

Two clusters ran for 27 minutes on virtual machines with a tunnelled network, one process on each. Three service nodes replicated a MongoDB 7.0 replica set of three members, whose oplog lasted about 35 s.
Five service nodes replicated three simulator voters with a retention of 30 s. Each cluster had two streams in a migration whose percentage kept changing, 30 users with two clients each, and
up to 400 further writes of 1 KB a second. A power loss discarded every write that had not been synced. The faults were, in this order:

1. Two service nodes lost power for 350 s, while the source's members were killed and paused. They included two members of a stream, and a reader.
2. The two readers lost power for 85 s.
3. Each machine drew its own kills, restarts and pauses of up to 7 s for seven minutes. Meanwhile there were four partitions of 37 to 147 s: one-way between service nodes, one-way from the source to
   some service nodes, a minority of the service together with a member of the source, and two groups that only one node could both reach.
4. A partition into three groups left no metadata majority for seven minutes. The last waiting request was confirmed 19 s after its end.
5. Every machine of the service and the source lost power at once.
6. One node lost power while two others lost, reordered and duplicated packets.

| Source | Kills, restarts and pauses: service; source | Users' writes | Answers | Checkpoints | Re-snapshots | Violations |
|---|---|---|---|---|---|---|
| MongoDB | 39; 32 | 155,664 | 42,784 | 190,419 | 0 | 0 |
| The simulator | 56; 36 | 209,949 | 79,475 | 374,035 | 0 | 0 |

A request here could wait through any outage, and had to be confirmed within 60 s of the end of the load. `verify` found no difference in about 20,200 documents of each stream. No service node logged an error.

## One machine, on MongoDB

| Run | Faults | Sentinel writes | Writes | Answers | Checkpoints | Violations |
|---|---|---|---|---|---|---|
| Upgrade from c0bc2ce during a migration, 150 s, with the sentinel written while both releases ran | 27 | 8 | 75,929 | 34,736 | 197,307 | 0 |
| With the fixes below: 48 changes in place, and another failure timeout on each node, 120 s | 17 | 6 | 62,802 | 25,021 | 122,764 | 0 |

Each procedure of the runbook below was followed while clients requested checkpoints. One client cleared its data twice a second.

| Procedure | Second failure | Result |
|---|---|---|
| `SOURCE_EMPTY` | All nodes are killed and two return; the sentinel is restored first; the leader is killed between the drops; the database is dropped while all nodes are down | Clients kept their rows |
| Restoring every node and the source from backups | One node stays down | Checkpoints rose. The client that clears its data stayed offline until the takeover |
| Losing every node | An export from an earlier epoch, one new node down, and a step-down of the primary | Checkpoints rose |
| New host names | A step-down during the verification; two nodes at once | No re-snapshot, and every node became ready |
| Moving the database | One node stays down | Finding 1 |
| Replacing, adding and removing a node | Another node is killed meanwhile | Passed. A first attempt added a node with the database's name from before the move, which was correctly refused |

A comparison of the fields of every record class, and of the names of RPC methods and metadata keys, with those of c0bc2ce found no renamed field that is stored or sent.

## Findings

None was a wrong answer. Each fix has a test that failed before it.

1. After `cluster move-source` with one node down, the stream stalled with `SPOOL_AWAITED` until that node returned, although a position in an ended epoch always leads to a re-snapshot.
   It now re-snapshots at once (`RecoveryIT`).
2. If the sentinel was repaired while a node of 0.3.0 led the stream, that leader lifted the fence and left the stored document counts behind. After an intended deletion of most documents,
   the next restart with two of three nodes then held the stream with `SOURCE_EMPTY`. The counts are now stored only from feature level 4 (`DataLossGuardTest`).
3. In a new cluster whose founders had different host names for the source, a founder could record its address, finish its start and then lose the election. A deployment on it failed with
   `SOURCE_MISMATCH`, which failed the setup of `DatabaseIdentityIT` once. The node now verifies its address before it refuses a deployment (`SentinelServiceTest`).

Two more observations were isolated and fixed after the check, so the runs above do not cover their fixes.

4. In the partition with a node between two groups, requests failed with `CHECKPOINT_REQUEST_TIMEOUT`, one client waited for 100 s, and checkpoint IDs jumped by a fence every few seconds.
   The cause was a gateway that had a metadata quorum and stayed ready, although it could not reach a stream's leader. See [Partial partitions](../gateway/partial-partitions.md).
5. Clients lost all rows when a script dropped the sentinel and then, 300 ms apart, two collections of 300 documents. In a repetition, the first drop preceded the end of the re-snapshot by 170 ms.
   The second check passed, because it compared the 300 remaining documents with half of the largest table, and the second drop was then an ordinary deletion. The check now also fails if a replicated
   collection has disappeared since the repair (`DataLossGuardTest`). With that change and drops 250 to 400 ms apart, 7 of 10 runs held the stream. In the other three, the re-snapshot had completed
   27 to 135 ms before the first drop, which [the manual](../../service/sentinel/README.md#when-the-database-is-emptied) excludes, as it does drops before the sentinel's. In one earlier run, the rows were lost although the
   drop preceded the completion by 76 ms. It probably fell between the check and the publication, but that run did not record the time of the check.

## Not covered

The peak load, wrong clocks, old or torn disks of single members, full disks, a power loss of the service alone while the source keeps writing, RSocket and BSON clients, the alerts' procedures and the rotation of certificates.
The verification of sentinel events, the rescan after a repeated insert and the typed admin client were read, and no run had a re-snapshot without a cause. But no run had read-time images, `$out` or a live mirror.
The diffs were not compared with the source of the driver, Ratis or RocksDB, and of the rewritten ingest only the reader and the router were read.

## Repetition after the work on speed

A second reviewer, also a language model that wrote none of the code, checked 8f05d51e, whose code is that of 163c8df2. Its verdicts are model-labelled too.
It found no wrong, early or lost answer. It found one re-snapshot that the manual did not predict, and a partial partition that still stops confirmations.

### Separate machines

The two clusters above ran for 14 minutes with new seeds. Two service nodes lost power for about 60 s, and later the two readers for about 70 s. The five partitions followed, for 25 to 57 s each,
during random kills, restarts and pauses. The partition with a node between two groups was then repeated for 122 s with no other fault. Finally, every machine of the service and the source lost power.

| Source | Kills, restarts and pauses: service; source | Users' writes | Answers | Checkpoints | Re-snapshots | Longest wait in the partial partition of 122 s |
|---|---|---|---|---|---|---|
| MongoDB | 17; 12 | 81,650 | 32,146 | 162,000 | 0 | 120 s |
| The simulator | 29; 11 | 103,868 | 47,186 | 239,645 | 1 for each stream | 121 s |

Every answer was followed by its checkpoint. `verify` found no difference in about 20,200 documents of each stream, and no service node logged an error. **The checker failed both records**, and neither run was repeated.

| The checker's report | Cause |
|---|---|
| A re-snapshot without a cause, on the simulator | Finding 6 |
| The load did not end within 60 s, on both | The load's writers had no socket timeout. After the last power loss, two on MongoDB and five on the simulator waited on dead connections to the source. The records show no pending checkpoint request |
| 264 checkpoints that are no prefix of the writes, on MongoDB | The two waiting writes had been committed, but the load records a write only at its acknowledgement. Each of the two users' rows in the source differed from the record by one write. With those two writes added, the checker accepts every checkpoint |
| The source's final state is not that of the last write: two users on MongoDB, three on the simulator | The same two writes on MongoDB. On the simulator, the waiting writes were acknowledged 15 s after the final comparison. Each client's rows equalled the source's |

6. **A node that restarts without a metadata quorum starts no reader.** In the partition into three groups, the random faults restarted all three nodes that held a spool. They could reach the source, but each waited in its
   start for the metadata. No cursor was open for about 45 s, the retention was 30 s, and both streams re-snapshotted with `RESUME_TOKEN_EXPIRED`. Clients saw consistent data throughout.
   The manual said that a reader needs only the source, and now states the condition. A fix must start the spool from the node's stored copy of the metadata. It is not built.
7. **Finding 4 is only partly fixed.** In the partition of 122 s, confirmations fell from 112 to 4.4 a second on MongoDB and from 139 to 3.1 on the simulator. Of 60 clients, 30 and 46 waited for more than a minute.
   The gateways that had lost a stream's leader sent their clients away after 7 s, as intended. But in both clusters that leader could not reach the metadata's leader, and its stream stalled until the partition ended,
   with `BARRIER_TIMEOUT` and, on MongoDB, later `METADATA_UNAVAILABLE`. That matches the fence that cannot be lifted, which [Partial partitions](../gateway/partial-partitions.md#costs) leaves open; the fence itself was not inspected.
   The gateways on that leader's side logged no eviction. The clients chose nodes at random, without a load balancer. In the same partition of 37 s, among the random faults, the longest waits were 19 and 23 s.
   A metadata follower that relays calls to its leader would probably remove the stall. It is not built.

### One machine, on MongoDB

| Run | Faults, with sentinel writes | Re-snapshots of each stream | Writes | Answers | Checkpoints | Violations |
|---|---|---|---|---|---|---|
| Upgrade from c0bc2ce during a migration, 150 s | 29, with 5 | 5 | 87,177 | 38,920 | 223,285 | 0 |
| 65 changes in place, with leader faults during a change and an empty disk, 150 s | 26, with 7 | 7 | 66,028 | 28,788 | 135,243 | 0 |
| 300 clients of one node, with slow readers, 75 s | None | None | 36,277 | 3,496 | 68,311 | 0 |

The checker reported each of six corruptions of the upgrade's record. The third run aimed at the gateway's reused buffers, direct writes and moved sockets. Its clients used NDJSON and BSON, each plain and with gzip and Zstandard,
and checked the HTTP chunks, the checksums, and the owner and content of 150,352 rows. Twelve of them stopped reading until the kernel's send queue was full, at up to 4 MiB. All read a global bucket whose
fan-out was paced, and a lookup that changed before each request.

The `$expr` filter, transcribed from `ChangeStreamCommands`, was compared with an unfiltered change stream on MongoDB 7.0 and 8.0. Both the whole cursor and the union of its four parts had exactly the 2,846 expected of 4,584 events.
Each event was in one part, or in all four if it had no key, a null key or the sentinel's. The writes covered 52 keys of most BSON types, names with dots and non-ASCII letters, a collation, a clustered collection,
transactions of up to 30 MB, `applyOps`, `$merge`, `$out`, capped conversions, renames within and between databases, and drops.

### Reading

The reviewer read the changes to the product since eae6df90, apart from those to metrics and the benchmark, and the heartbeats of 4efef7af. It found nothing that gives a wrong answer.
The location cache holds only applied entries, so a truncated log cannot reach it. A Raft snapshot replaces it, and a pending change overrides it. A lookup's last page ends at the bucket's last operation even if that is an omitted removal.

- `StreamStateMachineTest` is as strict as before. Each version still has its own value, and no assertion changed.
- `InstallationIT` is weaker in one assertion: the node without clients must get one of 75 streams, where it was one of 25. That follows from its lower weight.
  By calculation, that weight also lets `leastconn` pass the unchanged assertion that other nodes get some of the first 25. The new `ColdNodeWeightIT` bounds the node's share from both sides and
  would fail with `leastconn`, so the two together are as strict. Neither was run with that change.

### Not covered

All that the first check left out, except BSON clients over HTTP. Also TLS and a load balancer in front of the gateways, an outage of five minutes, and lost or reordered packets.
The split cursor's merging, the scan filter and the heartbeats were read, but no run was designed to exercise them. The slow readers' client was not tested against a deliberately broken gateway.
