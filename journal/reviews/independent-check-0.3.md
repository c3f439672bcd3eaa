# Independent check of release 0.3.0

A reviewer who wrote none of the code checked 345cf45 and cbb7043. The reviewer is a language model, so every verdict here is model-labelled.

## Promises and method

The client and the checker are new Node.js programs that share no code with the benchmark. Three service nodes replicated a MongoDB 7.0 replica set of
three members, with authentication and the roles of [the source's setup](../../docs/source.md#setup). Each of 60 users had one sequential writer of upserts, deletes,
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
| `UnroutedStreamTest` (0fa5d91) | Stricter for safety. Its method `confirmEdit` now accepts a second bump for every bypass, although only the first needs one |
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

## Second check: changes in place, compressed rows and the final code

Another reviewer who wrote none of the code checked e941db6, and then f8602b3, which is the release's final product code. That reviewer is a language model too, so
these verdicts are model-labelled.

### Method

The check extends the client and the checker above, on the same MongoDB 7.0 replica set. Rows are now long enough to be compressed, and the client checks their content.
While the faults run, a program deploys one of seven variants of the rules every few seconds, and a third of the time it returns to the previous one. The variants add and
remove a table and columns, exclude rows by a filter, use a lookup, reorder the rules, or deny a table without changing its buckets. One row names the variant, and
30 further clients stay offline for up to 25 s at a time.

| Promise | Added check of the record |
|---|---|
| P1 | A version of a row arrives twice only in a checkpoint that ends a change of rules. At the end, every client has the last variant, and `verify` finds no difference |
| P2 | A checkpoint's tables, columns and filtered rows are those that its variant gives for one prefix of the user's writes |
| P4 | In the order of checkpoint IDs, the variants are a subsequence of the deployments. In a run with a migration, this is checked for each client |

Three faults are new: a kill or a pause of the stream's leader within 150 ms of a deployment's reply, and a node that returns with an empty disk and copies its partitions.

### Results

| Run | Faults | Sentinel writes | Changes in place | Writes | Answers | Checkpoints | Violations |
|---|---|---|---|---|---|---|---|
| e941db6, 150 s | 11 | 4 | 16 | 20,687 | 10,146 | 37,064 | 0 |
| e941db6, 170 s; only the new faults, step-downs and sentinel writes | 19 | 8 | 78 | 59,659 | 31,395 | 139,404 | 0 |
| Upgrade from 36bac1b to e941db6 in a migration, 150 s | 12 | 3 | 0 | 51,012 | 29,907 | 154,582 | 0 |
| f8602b3, 190 s | 24 | 9 | 75 | 78,310 | 36,006 | 166,526 | 0 |
| Upgrade from 36bac1b to f8602b3 in a migration, then changes in place, 160 s | 18 | 4 | 38 | 75,140 | 37,264 | 186,708 | 0 |
| f8602b3, two streams in a migration, 110 s | 17 | 7 | 0 | 44,767 | 21,006 | 112,425 | 0 |

On f8602b3, `demo` confirmed 508 edits with no violation. In both upgrades, the sentinel was written by the other program only after the last node's upgrade.

The checker first reported 1,791 checkpoints of the first run as having earlier rules. Both causes were in the checker: it rejected its own initial state, and it missed that a
deployment without a reply had become a migration, in which users switch at different checkpoints. The table has the corrected checker's result on the same record.

A copy of e941db6 with deliberate defects shows that the checks of P1 and P4 can fail. Its sequencer applied some changes twice and some after their successors, and the
checker reported 116 repeated and 72 reordered writes in 45 s. Removing the gateway's lower bound at a connect caused no violation by itself. Once one gateway also handled its
feed 1 s late, the checker reported 9 decreasing checkpoints in 15 s. The added checks of P1 and P2 were not run against a deliberate defect.

| Directed case | Result |
|---|---|
| A gateway outlives a restore of all members to a time before a change in place | Failed on e941db6 (finding 1), and passes on f8602b3 |
| Only the metadata returns from old disks, and lacks a change in place (e941db6) | The stream stalls and names the remedy. The next deployment migrates and serves the right rows, but see finding 2 |
| Only the metadata returns from old disks, and lacks a dictionary (e941db6) | The stream is rebuilt, a new client gets all 2,020 rows, and `verify` then finds no difference |
| `metadata export` after two changes in place, the loss of every disk, and `metadata restore` (e941db6) | An old and a new client get all rows, and the old one a higher checkpoint |

### Findings

1. **A gateway that outlived a restore gave a user rows that the deployed rules denied.** It first served nobody, because it never compiled a dropped revision again. The next
   deployment then reused the lost revision's number, and the gateway resolved buckets with the lost rules. Commit f8602b3 fixes both. Its random step of up to 65,536 exhausts
   a stream's revision numbers after about 65,000 changes, and a further change in place then fails on the overflow.
2. **A stream whose logged revision the metadata has lost is not retired.** It still existed 70 s after `rules migrate finish`, and status stayed `warning`. Its leader cannot
   start, so nothing seals it. Clients had the right rows from the new stream. This was seen on e941db6, and f8602b3 does not change that code.
3. In the first run, transactions wrote an added collection without a pause, on an overloaded machine. The deployment became a migration, and enabling post-images
   took about 70 s, which included an outage of all nodes. Later runs enabled post-images on that collection beforehand.

Reading the window of spool reads, the index's write-behind buffer and key filter, storage's skipped head reads, the fan-out and its bitmap, the early entries and the
elections found no wrong, early or lost answer.

Not checked: network partitions, restores of the source, a node whose metadata is held back deliberately, `rules migrate rollback` of a change in place, expired tokens, BSON, RSocket and
DocumentDB. The data was too small for the key filter and long scans, and the runs did not measure whether early entries or background writes of the index occurred.

### Tests that their authors changed

These verdicts come from reading the changes. The reviewer did not run the tests.

| Test | As strict as before? |
|---|---|
| `RecoveryIT` (748ed40, f8602b3) | Yes, for the new design. Every assertion stays, and the test also requires the stall before the operator's re-snapshot. The second commit adds a change in place to the restore, but no second deployment after it |
| `LostSuffixIT` (748ed40, aac2ae1) | Yes, for the new design. The assertions and timeouts stay. The operator now starts both re-snapshots, so this test no longer shows that a stream starts one by itself after a restore |
| `TruncationTest` (da322a9) | Yes. The assertions stay, including that a scan runs, and a new case forbids a scan for an unapplied delete |
| `MongoServer` (7a975e6) | Narrower. The assertions stay, but no test that uses this fixture can have chained secondaries, which MongoDB allows by default. The commit infers the failure's cause from its symptom |
| `NetworkFaultTest` (1a79d75) | Stricter for barriers, which now continue on a deposed leader. At most 8 appends are pending, where the shared limit allowed about 16 |
| `FeedTest` (40a3d4d) | Yes. It evicts the cached entry so that the position is really purged, and expects the same events |
| `ReplicatorServiceIT` (08a0310) | Yes. It fails on any reopen by the two readers, where it formerly tracked cursor IDs |
| `BucketStoreTest` (ce2ce69), `RandomSimulationTest` (bac5cbe) | Stricter. The first requires that the sweep ran, and the second that the stale spool shows as wrong rows |
