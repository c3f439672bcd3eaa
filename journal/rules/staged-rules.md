# Staging large changes of the rules

## The problem

A [change in place](rules-in-place.md) stops confirmations while it scans, so it was limited to 40 MiB. Anything larger built a second stream, and every client downloaded everything again.
In a trial, one on-demand stream without subscribers cost a tablet 10 MB of unchanged rows, while the plan printed "Tables kept". At 2 TB every collection exceeds the limit.

## Decisions

**Each step is an ordinary revision.** A staging revision serves the previous rules and names the next ones. The switch and a cancellation are further revisions. Each is a change in place whose scope is
empty, so gateways, storage, the head and the shards' agreement on revisions are unchanged, and no event or chunk is evaluated with rules other than the log's. The cost is a restart of the leader at each step.
Swapping the rules inside a running leader was rejected for the reasons in [that entry](rules-in-place.md).

**One index record holds the rows of both versions.** A second key space would have needed a merge at the switch, or two reads for each event for good. With one record, the existing comparison finds
the missing rows, and a difference in a served row still proves a change without events.

**The staged scan has its own ranges, identities and failures** (I15), and reuses the chunk scheduler, the catalog and the reference key. It runs only while no other scan does, so that no two scans merge against one record.
The switch hands the identity and the reference key of an added collection to the stream, and the catalog check that ends every snapshot verifies them.

**A switch that comes too early is slow, not wrong.** A collection can be replaced after the coordinator's decision, and a log can lose its end. The leader therefore decides by its own state which collections the switch must still scan.
Deferring the switch instead would have left no way to cancel it.

**Retiring reads only the index.** The first design used the same scan of the source. That doubles the reads, and a cancellation could never end if the source can no longer read the collection, which is the usual reason for it.

### Rejected documents

A document that one query rejects has no rows at all, so the two versions can disagree about its rows in a bucket that both have.

| Option | Result |
|---|---|
| Reject, and limit sizes, for each prefix | The first design. Rejected by reading: it changes documented behavior and the record's format for every stream, and needs a rescan at the upgrade. The rows of all prefixes must still fit in one log entry |
| Fail the deployment at the first such document | Rejected by reading. A write can bring one after the checks, so the switch must handle it anyway |
| **Keep the served rows, mark the key, and scan the marked and the rejected keys at the switch** | Built. The outcome equals that of a change in place or a migration. The checks hold a deployment that would remove a served document |

Over 1,000 such keys, the switch scans their collections, and confirmations wait. The checks hold that too.

### Reloads

The first version published a collection that only the staged rules read as soon as its second scan had ended, in the middle of a reload.

| Option | Result |
|---|---|
| A second `ReloadWait` | Rejected by reading. It skips events to keep rows that clients have, and no client has these |
| Wait while any added collection grows quickly | Rejected by reading. Without an earlier rate, a busy application looks like a load. So a load that began before the deployment is still published as it is |
| **Scan as before, and only withhold the completion** | Built. It changes no row. The staging state has the collections, so a new leader continues the wait, with a new [timer](../replication/reload-timer.md) |

A model tester found the same fault in migrations: a candidate whose first snapshot followed the drop moved every user from 200 rows to 130, while the old stream waited for the reload. A migration now neither runs its checks nor moves
users forward while the old stream waits. The first version read the status's reason, so a change of leader moved 5% of the users (200 rows to 61), and a pause moved all.

| Option | Result |
|---|---|
| The planner remembers the wait until the old stream is streaming | Rejected by reading. A new coordinator forgets it, and a stream that stalls after its wait blocks the migration |
| **Every member reports the logged wait, as `snapshot.reloadPending`** | Built. `stream end-reload-wait` clears it. A stream that is stalled for disk space or an unsupported collection holds no migration, which can be its remedy. Nor does one of which no member answers |

The staged wait at first took every restart of a scan for a drop. With 80 inserts a second, a rename 2 s after the deployment delayed the switch for the whole test of 45 s, because no poll had measured that rate yet.
It now shares `ReloadWait`'s tests for a rename and releases an unchanged identity. It has no size bound, because an incomplete scan does not give the earlier size. A real drop before the rate is measured is a known issue.

### Loss of the log

A stream that loses a log while it stages rules is rebuilt with those rules, and nothing is left to compare them with. A model tester showed that a misspelled filter then takes every client from 25 rows to 0.

| Option | Result |
|---|---|
| Rebuild the served rules, and discard the staged ones | The earlier behavior. A revocation that the operator has deployed never applies |
| Rebuild the served rules under their number, and queue the staged ones as a migration | Keeps both the revocation and the checks. Not built: two streams would share a version number, and `rules deploy`, restores and token policies would have to handle that |
| **Rebuild the staged rules** | Kept, and [held until the operator decides](../bugs/rules/bug-loss-publishes-unchecked-rules.md). An automatic migration behaves the same, and deploying the earlier rules restores the rows |

### Row counts with stream shards

One row counts a document for its table. While rules are staged, the rows that both versions have come first, so each version has exactly one such row. After the switch, that can be another row than a fresh evaluation chooses.
If only some shards then re-snapshot, the estimate can count such a document twice or not at all.

## What failed

- The mark of a disputed key first had an empty value, which a log entry reads as a deletion. Only shards without served rows wrote it, so one seed of 100 with shards lost two rows at the switch.
- Found by reading: the sweep could delete the record of a reference key. The next leader would then choose a key that was inserted after a truncation. The record now stays, without rows, until an event removes it.
- Found by reading: the scan first paused while the log had 512 KiB uncommitted, whoever wrote them. A high write rate could have paused it without end, so it now counts only its own bytes.
- Found by reading: `confirm` after a failed staging skipped the checks, although the operator had seen only the failure.
- One seed with eight shards exceeded the simulation's 45 s for recovery. Its first snapshot took 34 s, and the staged scan followed. The scenarios with staging now limit the two separately.

## Measurements

Three nodes and MongoDB 7 shared eight cores of a machine whose load average was about 70, so the times are rough, and each row is one run. A collection of 1,000,000 documents of 1 KB had 1,000 updates/s, and there were 50 checkpoint requests a second.
The deployment added an on-demand stream on that collection. It read 1.05 to 1.12 GB, and the connected client received no operation.

| The scan pauses | Deployment | Confirmation p50 / p90 / p99 / maximum | The same before the deployment |
|---|---|---|---|
| At 512 KiB in the log's queue | 13 s | 55 / 114 / 193 / 253 ms | 12 / 15 / 57 / 106 ms |
| At 96 KiB in the log's queue | 19 s | 32 / 75 / 185 / 255 ms | 12 / 15 / 72 / 132 ms |
| **After 128 KiB of its own, until they commit** | 23 s | 32 / 85 / 221 / 363 ms | 26 / 43 / 72 / 81 ms |

These runs do not show a p99 under 100 ms. They include both restarts of the leader, which are a larger part of 20 s than of a real deployment. That needs a measurement on machines that run nothing else.
Removing the stream again took 2 s and read nothing from the source. During the 25 s after it, in which 1,000,000 rows were swept, the p99 was 47 to 53 ms.

Each of these changes to the code fails a test of `StagedRulesTest`:

| Change | Test |
|---|---|
| A staged query's failure rejects the document | `keepsTheServedRowsOfDocumentsThatAStagedQueryRejectsUntilTheSwitch` |
| The switch scans no disputed key | The same, and `publishesTheDocumentsThatOnlyTheRetiredQueryRejectedWithTheSwitch` |
| The scan writes all rows of a document | `scansOnlyTheCollectionsOfNewBucketsAndWritesToNoServedBucket` and five others |
| The scan ignores a difference in a served row | `resnapshotsIfTheStagedScanFindsADifferenceInAServedBucket` |
| The drop of an added collection reaches the stream | `scansAStagedCollectionAgainAfterItsReplacementWithoutStoppingTheStream` |
| An added collection's reference key is not stored | `publishesNoRowsOfAStagedCollectionThatWasTruncatedBeforeTheSwitch` |
| The sweep deletes a reference key | `findsATruncationAfterTheSweepHasRemovedAllRowsOfTheReferenceKey` |
| The switch trusts the coordinator | `scansWhatIsMissingIfTheSwitchArrivesEarly` |

The simulation's rules give a row the same columns in every bucket, so `StagedChangeTest` and `SequencerTest` test precedence instead. Its scenarios with gateways and clients stage no rules.
