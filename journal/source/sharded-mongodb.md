# Sharded MongoDB

## Problem

The sentinel works because a source delivers a write before every write that began after its acknowledgement (A1). Mongos breaks that: it merges the source
shards' logs by cluster time, and a busy source shard's time runs ahead of an idle one's until a message passes between them. In experiments with scripts on
7.0.34 and 8.0.23, which preceded the code, a bump through one mongos overtook a write that another had acknowledged in 70% of 173,549 trials.

## Ordering the bump

| Option | Early answers in those experiments | Verdict |
|---|---|---|
| A sentinel on each source shard | 339 of 114,694, all after `addShard` | Needs a chunk on each new source shard, and several counters |
| A plain read on every source shard, then the bump | None of 153,006, but 6 of 6 when the mongos was cut off together with a deposed primary | Unsafe |
| A linearizable read of each collection, then the bump | None of 116,101 | Costs a no-op for each collection and source shard |
| A majority no-op on every source shard, then the bump | 3 of 4 when the mongos had not heard of a new source shard | Unsafe |
| **The same, checked against a linearizable read of the source shards' list** | None of 280,120 | Chosen: `ShardRounds` |
| A cursor on each source shard, without mongos | Not run. Delivery took 11 ms instead of 36 | MongoDB does not support it, and a migration loses a document's order |

The round is the writer's existing step before a bump. Three things keep a bump from skipping it:

1. `RoundScheduler` holds barriers as well as requests. Rounds overlap the bump in flight, and the round that must follow each bump serves the next one too.
2. A bump that comes without a successful round runs one itself, inside the adapter. That covers a failed round, the bump above a fence, and a reader without a metadata quorum.
3. The bump records its round beside its nonce, and a cursor removes the stamps of a sentinel event that lacks the record.

The bump hands the round's `$clusterTime` back to mongos. Relying on the driver's own clock would fail when a node replaces its client between the two.

## Transactions

A sentinel event fell inside 742 of 4,000 transactions across source shards, and inside 356 of 2,000 on a single one, whose events tie with the bump's time.
No event marks a transaction's end. So the writer lists the committing transactions after the round that follows a bump, and a later bump carries that list
with the nonce of the bump that it follows. `TransactionAssembler` has the rule.

| Option | Why not |
|---|---|
| List in every round, before the bump | Adds the listing (3 to 11 ms) to each confirmation, also without transactions. With overlapping rounds or a standby, the next bump's listing need not follow this bump, which is why the listing names a nonce. `checkFailsIfListingPrecedesRound` shows the torn transaction |
| List only when a reader asks | A reader with a backlog would hold everything until it reached the present |
| Move the transaction after the sentinel event | A transaction that was acknowledged before the request would be answered early |
| Let the writer always add a second bump | Doubles the bumps of an idle cluster. Instead, the cursor that holds a sentinel event requests one |

All cursors must produce one sequence, or a stream that changes spools would lose a transaction's second half. A resumed cursor gets that from its token, which
points before the transaction and counts the sentinel events to omit. A cursor that opens at the present delivers nothing until a listing has cleared every transaction that it may have missed.

A shard key that moves a document is a delete and an insert, and the insert came first in 346 of 1,600 cases. The first idea was to drop a delete that has an insert with the same
`_id`. That is wrong when the transaction also updates the document before the move, moves it twice, or deletes it afterwards. `ShardKeyChanges` therefore follows each shard key's own events, which are in order.

The seeded model first reported repeated inserts in 18 of 300 seeds. The fault was the model's: its application inserted an `_id` whose delete it could not have seen yet, which is a real duplicate.
With that corrected, 1,000 seeds pass.

## Changes of the source shards

After `removeShard`, 7.0 resumed from an earlier token and delivered none of that source shard's 100 inserts, with consecutive counters and no error. Each token therefore has a hash
of the list, and a different list at a resume means a re-snapshot. That also refuses a token from before `addShard`, which would be safe. We kept it so, because adding two source shards and removing
one can leave the same list as adding one.

An open cursor does deliver the removed source shard's events, but then waits for its periodic no-ops, which no round speeds up. The cursor reports that wait as an advance, and reopens once two tokens have the new hash.

We assumed that an open cursor crosses every change. An independent check by a model showed otherwise: mongos opens no cursor on a new source shard that has the name of one just removed, or on the config server
when that becomes a source shard. Writes there were lost and confirmed. `TopologyTracker` now gives up the position in both cases, and when a bump names a list that the cursor has never read.

## Scans

A majority read on another source shard was older than the sentinel read before it in 4,091 of 7,056 trials with replication lag, and in none of 2,922 with `afterClusterTime`.
A page reads one document more than it takes, and has no row filter, because either a page's end or a filter would hide a duplicate `_id`.

We first took the stall on a duplicate to be enough. The cluster test then lost a row: it deleted one of the two documents between a chunk's low watermark and its read. The chunk had the
remaining document, but an event outranks a chunk, and that event was a delete. On a sharded source, `ChunkScan` therefore kept a key pending if the chunk had it and an event had inserted or removed it.
Refusing the whole chunk would be simpler, but would never get past the head of a queue whose documents are deleted continuously. That reread is [gone](#a-scan-that-never-ended).

## Naming an unavailable source shard

Mongos lists each source shard's reply, but the Java driver discards the reply of a command that exceeded `maxTimeMS`. Without that limit, mongos names a source shard that has no primary after 15 s.
So each node runs a probe with a long timeout every 3 s. `connPoolStats` would name it at once, but needs a further privilege.

## A delete that arrives after a later insert

One client deletes a document, and another then inserts its `_id` under another shard key. Without a shared cluster time, mongos can deliver the insert first. A stream that had the earlier document saw a
repeated insert and scanned the collection. If the rules excluded that document, the delete silently removed the new one. On 7.0 and 8.0, a test gets that order within a second, if no cursor is open to pass
cluster times between the source shards. On a running node, a real client then lacked 8 of 8 such documents.

Only a delete can leave a lasting error: the last event of every earlier document is its delete, so whatever else arrives late is followed by one. If the rules exclude the new document, the same delete is harmless. The cursor
knows no rules, so it treats both cases alike.

| Option | Cost | Verdict |
|---|---|---|
| The index holds a hash of the shard key, and the stream ignores a delete for another key | A new field in spools, chunks and every index record. Scans would need each collection's shard key, which `listCollections` lacks and which a refinement changes. A late update of the earlier document would still replace the hash | Not built |
| Verify each delete by a read | A query on every source shard for each delete. The result depends on the time of the read, so two cursors would differ (A4) | Not built for this case; see [duplicates](#duplicates-that-no-stream-sees) |
| Hold each insert until a listing, like a transaction | One more bump for every confirmation | Not built |
| **The cursor remembers the recent inserts, and turns a delete for another key into a scan** | About 32 bytes for each insert of the last two or three bumps. A resume reads those bumps again | Chosen: `RecentInserts` |

We had dismissed the last option, because it needs a bound on "recent" and tokens that reach back. Both already existed for transactions. The listing after a bump visits every source shard, so the bump that carries it follows every
delete that preceded an insert before the first bump. No stored format changes, and a replica set runs none of the code.

Moving a transaction's events to its first interval can cause the same reversal: its insert overtakes a delete that mongos had delivered first. `TransactionAssembler` marks that insert.

A scan is expensive, but the case needs two clients and a few milliseconds, and the stream already scanned if it had the earlier document. Dropping the delete instead would be wrong after a late update. Three rare patterns cause a needless scan:

- An insert lacks a field of the shard key, an update sets it, and a delete follows within those bumps.
- One transaction moves a document to another source shard and then deletes it.
- An interval has over 524,288 inserts, which takes an outage of the sentinel writer, and a delete in one of the further inserts' sharded collections. Without the limit, memory would grow with the outage.

Between the late events, a checkpoint can show the earlier document once more. It confirms neither write, because a request after the insert also follows the delete.

The seeded model, without shared cluster times, loses a document within 20 seeds if the marks are removed, and none in 500 seeds with them.

## Cursors with different filters

A model tester lost an acknowledged insert, without any fault, by deploying rules that read one more collection. A transaction belongs to the interval of its first event, and we had overlooked that
the cursor's filter decides which event that is. The wider cursor moved a write before the stream's last sentinel event, where the stream discarded it as a redelivery. The seeded model has one filter, so it could not show this.

| Option | Verdict |
|---|---|
| A token names its filter, and another filter refuses it | Insufficient: a stream changes spools by sentinel, without a token. It would also re-snapshot every stream at most deployments |
| Assign by the commit timestamp | The events of 7.0 have none |
| Receive all transactions of `source.database`, and refuse rules that read other databases | Needs no further privilege, but removes a feature |
| **Every cursor reads the whole deployment, and receives each transaction's writes** | Chosen |

The server removes the documents of the unselected writes, and `TransactionAssembler` uses only their transaction. The user now needs `changeStream` and `find` on all databases. Transactions on unrelated collections
now cost transfer, and make their interval wait for a listing. We have not measured either cost. Tokens keep their format.

## Duplicates that no stream sees

The same tester inserted an `_id` under a second shard key, and deleted the first document 3 s later. We had relied on the repeated insert of an indexed key to start a scan. But the first document is in no index if the rules exclude it,
and in one stream shard's only. Elsewhere its delete removed the live document: 5 of 6 were lost with four stream shards, and 6 of 6 with a row filter. The manual's remedy for the stall was that very delete.

| Option | Verdict |
|---|---|
| Every stream shard rescans when one does | Leaves the excluded document |
| Remember inserts for longer | A duplicate can have any age |
| The index holds a hash of the shard key | As above, and an update of the first document would still remove the second one's rows |
| A snapshot read at the event's time | Deterministic, but MongoDB keeps 5 minutes of history, so a backlog would rescan |
| **Look up each inserted or deleted `_id`, and turn the event into a scan if another document has it** | Chosen: `DuplicateIdDetector` |

We had rejected the lookup because two cursors can get different results. That is safe: a mark replaces one event, so a stream that replays the other version fails its digest and re-snapshots. A cursor that marks nothing has seen that the
other document was deleted or rewritten, and that write's event follows. Inserts are looked up too, because an update of one duplicate would otherwise replace the other's rows without a stall.

A batch with inserts or deletes costs one query of `config.collections`, and one on all source shards for each collection whose shard key has a field outside `_id`. The measurements below precede those queries.
A delete also causes a scan if its `_id` has been inserted under another shard key before the lookup, which a backlog makes likelier. The lookup probably covers the cases of `RecentInserts` too. We kept that class, because the seeded model has no lookups and checks only it.

We would have refused sharded sources again if either loss had remained. With both fixes, the tester's four scripts pass once each, two on 7.0 and two on 8.0: no insert of 13,872 is missing after 20 deployments, and all 12 duplicates
stall and then recover.

## Faults of a lookup at the present

A third model tester checked those fixes, and repeated two further wrong results on real processes. Both need an `_id` that two source shards have at once.

| Trigger | Result | Cause |
|---|---|---|
| One transaction inserts an `_id` that another source shard has, and then updates its shard key | No stall, and the other document's rows disappear: 3 of 3 | `ShardKeyChanges` turns the events into a replacement, which `DuplicateIdDetector` does not look up |
| The readers lag. The application inserts a duplicate, deletes the first document, requests a checkpoint, and moves the second to the first one's shard key | The answer lacks the row until a later checkpoint: 2 of 4 | The lookup reads the present, and not the event's time |

It also found that a transaction which deletes and inserts over 65,536 IDs again causes a visible re-snapshot, even in an unsharded collection.

Three checks in a row have found such faults, and the cause is the same: a stream identifies a document by `_id` alone. So the test property came back. The options were:

- Accept only collections that are unsharded or whose shard key is `_id`. MongoDB then enforces uniqueness, and three mechanisms could go. It refuses the usual shard keys, and must notice a later `shardCollection`.
- Look up at the event's cluster time, and scan the collection if MongoDB no longer has that snapshot. All cursors would then agree within its five minutes of history.
- Make the shard key part of a document's identity. That changes the index's format and the order of scans.

## A lookup at the write's position

We chose the second option. The first refuses nearly every real sharded collection, and the third changes a stored format. Both faults first became tests in `ShardedSourceIT`, which delivered the duplicate's writes without a mark.
Their common cause was that the detector asked about the wrong set of events at the wrong time. [The adapter's notes](../../service/source/README.md#duplicate-ids) have the new invariant and its argument.

| Variant | Verdict |
|---|---|
| A snapshot read for each event | Exact, but a query on all source shards for each insert and delete |
| A snapshot at each sentinel event, compared with the interval's result | That snapshot also has the transactions that have committed and are not logged yet. They would hide a duplicate, and look like one |
| A snapshot before the batch, and a count of inserts and deletes | Needs no shard keys, but counts the insert of a prepared transaction twice, because its commit precedes its event |
| **A snapshot before the batch, and a replay of the batch on the set of document keys** | Chosen: the replay is idempotent, and the queries for a batch stay constant in number |

Every case in which the source cannot answer is a mark: an expired snapshot, a removed source shard, a shard key that is newer than the write, and a collection that was dropped or renamed before or during the lookup.
The price is a scan of each collection with a shard key other than `_id` after an outage of over five minutes, which we had rejected before. `minSnapshotHistoryWindowInSeconds` extends that time.

`ShardKeyChanges` now keeps what the detector needs. Its merged write lists the keys that the transaction has removed. It is an insert if the transaction has added a document, and there is none if the transaction has deleted only its own inserts.

The seeded model had no duplicates and no snapshots, which is why only testers had found these faults. It now has both, and `DuplicateIdDetectorTest` checks a replica with a row filter at each sentinel event. That found two errors in our argument.
Each let a duplicate pass a checkpoint without a stall:

| Error | Failing runs | Correction |
|---|---|---|
| A move is delivered at its insert. Another write can insert under the old key before that, and the replay removed that document's key | 13 of 600, which include the second error | A removed key has the time of its delete, and removes only an older document |
| A transaction's later events move before a sentinel event. A snapshot at their own time follows that checkpoint, and can lack a duplicate that was deleted in between | 7 of 1,200 | Such an event is looked up at the sentinel event's time |

With both corrections, 2,000 runs of 1,000 seeds pass, half of them with a quarter of the snapshots missing. With a lookup at a later time, the check fails within ten seeds.
`RecentInserts` stays: the snapshot can lack a document whose delete is still to arrive, and that class marks the delete.

A batch with a write to a sharded collection costs one query of `config.collections`. With inserts or deletes, it costs one snapshot read for each such collection, and a second query of `config.collections`. We have not measured that cost.
A replica set runs none of this code. The re-snapshot after a transaction that deletes and inserts over 65,536 IDs remains.

## A scan that never ended

A fourth model tester deleted and inserted one document ten times a second, always under the same shard key. The first scan of its 100 documents did not end in 45 s, also in an unsharded collection. Every reread of that key
met another such event. The reread had no bound, and it also applied to each update that left a document without rows in the stream shard.

| Option | Verdict |
|---|---|
| Skip the reread in unsharded collections and those whose shard key is `_id` | Leaves the fault for the usual shard keys |
| Bound the rereads | If they are needed, the last one can lose a row |
| **Remove the reread** | Chosen: it predates `DuplicateIdDetector`, which turns the delete that lost the row into a restart of the scan |

Step 5 of [the argument](../../service/source/README.md#duplicate-ids) covers it. The seeded model's scan had been ideal: it copied the right document. `ShardedScanChecker` now starts a scan of each `_id` at each sentinel event, reads each
source shard at another time, and lets events outrank the chunk. It finds no violation in 500 seeds. With a cursor that looks nothing up, the first seed shows the original loss.

A write that the cursor marks still restarts the scan of its whole collection, so marks that recur faster than that scan keep it from ending. The manual lists the writes that cause them.

A fifth model tester found that a duplicate in a staged scan failed the staging, although the error said that replication would continue after a delete. That error had the code `COLLECTION_UNSUPPORTED`, which ends a staging.
It is now `DUPLICATE_DOCUMENT_ID`, so the scan retries. The delete is a marked write, which restarts the scan of that collection only.

## Faults on real clusters

`bench` ran `full-writes.yaml` at about 900 writes/s for 75 s through two mongos, while it crashed the sentinel writer, the stream's leader and the readers, and then paused the writer. The source shards and the config server had three members each.

| Source | Further faults | Violations | Re-snapshots |
|---|---|---|---|
| 7.0.34 | Four times, a packet filter cut off one mongos with a source shard's primary, which still reported itself writable 3 s after its successor's election | 0 | 0 |
| 8.0.23, `readPreference=secondaryPreferred` | Two elections, and `reshardCollection` | 0 | 1 scan, of the resharded collection |

The runs say nothing about time. Everything shared eight cores with other work, a node took up to 20 s to restart, and so the crashes overlapped: the longest confirmations took 37 and 68 s.

## Measurements

`workloads/full-writes.yaml --scale-down --nodes 3 --cold-data 0 --no-pinning --warmup 25 --duration 25`, which is 3,000 writes/s, on 7.0.34. The replica set had three members. The sharded source had two source shards and a config server of three
members each, and two mongos. Everything shared 16 cores and one disk, on a machine with a load average of 68 to 214 from other work. No run had a violation. Times are p50 / p99 in ms.

| Run | Confirmation | Round | Bump | Delivery |
|---|---|---|---|---|
| Replica set, seed 1 | 72 / 247 | | 19 / 93 | 5 / 59 |
| Sharded, seed 1, 13 minutes earlier | 61 / 182 | 9 / 41 | 12 / 31 | 14 / 91 |
| Replica set, seed 2 | 39 / 178 | | 12 / 47 | 2 / 22 |
| Sharded, seed 2, directly afterwards | 71 / 163 | 10 / 35 | 11 / 27 | 17 / 94 |

The target is a p99 of at most twice a replica set's. These runs cannot show it, because the other work decided every p99. The adjacent pair has 1.8 times the p50. The cause of that is structural:
a confirmation takes three majority writes in a row instead of one, and then up to one await time of the cursor.

That await time is 5 ms because delivery follows it: in the scripts, 500 ms gave a p50 of 497 ms. It has a cost at rest. With two idle readers on 8.0, each source shard's primary, the config server's and each mongos used about 0.15 cores.

The target of 30,000 writes/s is not measured. In the scripts, one cursor through mongos read a backlog at 27,000 to 32,000 events/s and four at about 80,000, so it needs the split cursor, whose rate through mongos the service has not been measured at.
At first the cursor never split there: during a backlog of 300,000 inserts, mongos sent empty replies for 0.2 to 0.8 s after every 50,000 events or so, and each one restarted `SplitPolicy`'s window. The policy now ignores such gaps.

## Source shards without cluster time

Sharded Azure DocumentDB stays refused. Its documentation offers change streams only for one shard, and it has no clock that a round could advance. We reasoned through a protocol
for such a source, and built none of it. It would need a readable map of the source shards, a way to put one document on each, and events that say where they come from.

- The writer bumps a root sentinel to n, reads the map, and raises a sentinel on every source shard to round n. The following root bump records which map it used. Only then does round n count; the stamps of an unfinished round wait for the next.
- Checkpoint n takes from each source shard the events up to its first sentinel event of round n or later. A reader emits those runs in a fixed order of the source shards, so that all readers agree and spools and digests keep working.
- A position has a token, a sentinel identity, a count and a digest for each source shard, in one log entry. If one fails its verification, the stream re-snapshots.
- A document's order is that of the source shard that owns it, so its identity has to include the shard key.
- When a range moves, the writer bumps the donor after the handoff, and the reader emits the donor's events up to that bump before any of the recipient's. That needs a cursor on the recipient from before its first write; otherwise the stream re-snapshots.

The five promises would hold as worded. But a checkpoint would be a prefix of each source shard and not necessarily a state that the source ever had: it could show half a transaction, or an effect without its cause.
If events do not name their source shard, no resume can be verified, and such a source must stay refused.
