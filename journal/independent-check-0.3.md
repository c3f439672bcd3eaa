# Independent check of release 0.3.0

A reviewer who wrote none of the code checked 345cf45 and cbb7043. The reviewer is a language model, so every verdict here is model-labelled.

## Promises and method

The client and the checker are new Node.js programs that share no code with the benchmark. Three service nodes replicated a MongoDB 7.0 replica set of
three members, with authentication and the roles of [the source's setup](../docs/source.md#setup). Each of 60 users had one sequential writer of upserts, deletes,
reassignments and transactions over two collections, and two NDJSON clients. One of the two reconnected every few seconds, usually without its data.
Every prefix of a user's writes has a distinct state, so a checkpoint's rows identify the writes that it covers.

| Promise | Check of the record |
|---|---|
| P1: every write once, in order | A row's versions rise strictly within a bucket. At the end, all clients and 60 new ones equal the source |
| P2: only whole checkpoints | Checksums match, and the rows equal a prefix of the user's writes. A checkpoint that covers a write also covers every write, of any user, that was acknowledged before that one began |
| P3: no early answer | Every checkpoint at or above an answer, on any client, covers all writes that were acknowledged before the request |
| P3: no lost answer | Each request is answered, and its checkpoint completed, within 60 s including retries. Half of the users write nothing meanwhile |
| P4: checkpoints never go back | Neither the ID nor the prefix decreases, also after the client has cleared its data |
| P5: a visible re-snapshot | A repair lies between each foreign write of the sentinel and the first answer to a request sent 1 s or more after it. Each stream has an event for each re-snapshot, and completes a snapshot after each such write |

The faults were kills, pauses and restarts of nodes, kills of all nodes, step-downs of the primary, paused streams and, in a migration, moves of users.
Another program wrote the sentinel with `updateMany`, the same document again, an older copy, and a delete followed by an insert.

## Results

| Run | Faults | Sentinel writes | Writes | Answers | Checkpoints | Result |
|---|---|---|---|---|---|---|
| 345cf45, two streams in a migration, 210 s | 35 | 13 | 105,504 | 45,146 | 251,793 | No violation. Each stream had 13 re-snapshots and 13 events, and fences raised the offset |
| cbb7043, one stream, 150 s | 22 | 5 | 67,912 | 28,554 | 140,590 | No violation |
| Upgrade from 36bac1b to cbb7043 in a migration, 130 s; the sentinel is written only afterwards | 16 | 1 | 43,932 | 23,320 | 123,284 | No violation |
| Upgrade from 36bac1b to 345cf45 in a migration, 150 s | 22 | 5 | 68,243 | 31,766 | 179,552 | 126 checkpoints lacked a write, after `updateMany` while two nodes ran 36bac1b |
| 36bac1b, 60 s | 8 | 2 | 18,959 | 8,914 | 39,027 | 503 checkpoints that equal no prefix, 20 early ones, and no re-snapshot |

The last run shows that the checks of P2, P3 and P5 can fail; those of P1 and P4 were never seen to fail. The fourth has the symptoms of the known defect of 36bac1b. Which node's
spool caused it was not determined. `demo` confirmed 508 edits with no violation.

These directed cases passed on 345cf45:

- `updateMany`, or a delete and an insert, of the sentinel while all nodes are stopped; `updateMany` or a drop of it while one is down.
- An empty database on one node, on all, on the first node of an upgrade and on all upgraded nodes; a copy on one node; another cluster's database on one node during three re-snapshots.
- `dropDatabase`, once idle and three times under requests. Clients kept their rows, and only `_sentinel_sync` was created again.
- Commands without a target, a misspelled audience, required claim, claim or parameter, `finish` after `rollback`, and a deployment in the rollback window.
- `collMod` behind an open transaction: 350 rounds of an insert, a confirmation and a transaction took at most 88 ms each, and none failed. A misspelled name created no collection.
- `cloneCollectionAsCapped` into a wildcard, on MongoDB 7.0 and 8.0. A user with `readWrite` and `dbAdmin` may use `showMigrationEvents`.

Not checked: network partitions, old or empty disks, restores of the source, expired tokens, lookups, BSON, RSocket and DocumentDB.

## Findings

1. **A script that drops each collection empties every client, and status is `healthy`.** That happened with drops 100 ms or 1 s apart and the sentinel last, and with drops
   300 ms apart and the sentinel first. `EmptySourceCheck` runs only while the sentinel is missing, and compares the source with rows that earlier scans may have removed already.
   Clients equal the source, so no promise is broken.
2. **Deleting a rule set at feature level 2 makes every stream re-snapshot.** An upgraded node stores a fence and a floor at the ceiling, which no writer passes below level 3.
   The next rule set's leader, on 36bac1b in this run, reports a damaged sentinel. The changelog says only that the new stream may publish nothing.
3. At level 2, an upgraded gateway confirms nothing while a migration's unrouted stream is paused, whereas a gateway of 36bac1b does. The changelog states this.
4. `SlowSourceTest.opensNoFurtherCursorWhileSourceDeliversSlowly` fails with the seeds 18, 22 and 25 of 30. With the first two, the third spool opens a cursor. The other 1,624 cases of six ingest classes pass.
5. The changelog lists the `verify` that users of 0.2.0 need among the changes. It is an upgrade step, and must follow the last node's upgrade.
6. During an upgrade, a new leader recorded `RESNAPSHOT_CAUSE_LOST` for a re-snapshot whose event a leader of 36bac1b had stored.

Reading the fences, the offset and the gateway's bypass found no wrong answer at level 3.

## Tests that their authors changed

| Test | As strict as before? |
|---|---|
| `PromiseChecker` (105749f) | Yes. A run that did not converge failed before and still fails; only its label changes |
| `RecoveryIT` (b10324a) | Yes, for the new design. The same assertion runs after the third member has returned, and `LostSuffixIT` covers the time before |
| `ReplicatorServiceIT` (b10324a, 24db0c7) | Stricter. It requires a verified head, and identifies the readers' cursors |
| `UnroutedStreamTest` (0fa5d91) | Stricter for safety. Its helper `confirmEdit` now accepts a second bump for every bypass, although only the first needs one |
| `findsWorkerThatReusesEarlierRead` (c771945) | Yes. The same defect must now have no effect. The test does not assert that a chunk was refused |
| `MongoFaultIT` (c771945) | Stricter. It adds the hold and keeps the earlier assertions |
| Ingest scenarios (90d2e74) | Stricter: more seeds, a deleted delay and a restored test |
| Ingest scenarios (793c143) | Weaker in two ways. The default fell from ten seeds to five, which the commit does not mention. The scenario of two histories now starts the third spool, because a stream waits for it by design |
| `resnapshotsWhenRestoreKeepsItsTokenAndReadersAreInNextEpoch` (c509334) | Yes. It waits for its precondition instead of 100 ms |
| `UnreportedReopenTest` (c509334) | Yes. The defect must show with one of ten seeds, and formerly had one seed |
| `raisesCheckpointsWhenSourceIsRestoredUnderIdleStream` (c509334) | Narrower. The idle time rose from 30 s to 300 s, which excludes a restore whose counter the readers' bumps overtake. With 30 s it passes on cbb7043 with its default seed, so both should run |
| `SkippedWritesIT` (bd00560) | Yes. Only the fixture changed, so that MongoDB 8 also logs one entry for each insert |
| `ReadThrottleTest` (823ee40) | Yes. The deleted case tested deleted code, and the new ones have narrow bounds |
| `BackgroundBudgetTest`, `RocksStoreTest` (e8162e7, 287ee19) | The first is new and the second only gained a case, so history has no earlier version to compare. Their assertions can fail |
| `TruncationTest` (da322a9) | Yes. The workload changed so that a scan still has to decide, the assertions stayed, and a new case forbids a scan for an unapplied delete |
