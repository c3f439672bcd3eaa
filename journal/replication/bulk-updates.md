# Bulk updates

**Problem.** A model tester ran four concurrent `updateMany` of 2,000,000 documents on MongoDB. Confirmations took 7 s at the median, and over 30 s on an overloaded machine, in every rule set.
All collections share one change stream, so each bump queues behind the update. Two things made that worse than it must be.

## The split cursor rejoined while it lagged

A reader returned to one cursor while the streams were about 30 s behind, and split again 10 s later. It compared only the delivered rate with that of the unsplit cursor, and a source that has slowed down looks idle.

| Signal for the lag | Result |
|---|---|
| The time in each event | Not built. The cursor's projection omits it, and it needs the server's present time too |
| Read the sentinel and wait for its counter | Not built. It needs another command and state in the cursor |
| Whether each part's last reply was full | Chosen. MongoDB ends a reply early only at the end of its oplog, so this costs nothing |

The rate stays a condition, because four cursors that just keep up must not return to one. `SplitPolicyTest.staysSplitWhileSlowedSourceHasBacklog` has the case. On MongoDB 7.0, with
four updates of 500,000 documents in 20 s, both readers split once and rejoined once, 20 and 34 s after the updates had ended. That is one run, at a load average of 66 on 32 cores, and no
comparison of latencies: confirmations still took 11 s at the median, equally in the rule set that does not read the collection.

## Unchanged rows were sent again

Every write became a PUT of each of the document's rows, also if it changed only a field that no rule reads. A write whose ordered index record equals the previous one now has no operation and no index change.
It still counts as a change, and a repeated insert still reveals a truncation.

The comparison needs the previous record, which `LocationCache` exists not to read.

| Option | Result |
|---|---|
| Read the index for every update | Not built. It gives up the [cache's gain](replication-throughput.md) |
| A second word in each slot | Not built. It halves the documents that fit |
| Four of the slot's bits hash the content | Chosen. A different hash proves a change. One in 16 changing updates reads the index, and the hash of the locations has 52 bits instead of 56 |

Operations stay a function of the source's order, whatever the cache holds. A write that is applied twice in a row now leaves no trace in them, so the simulation's `ChangeCountChecker` compares the number of applied changes with the
source's writes, and finds that planted defect.

On MongoDB with one node, an `updateMany` of 20,000 documents logged 0 operations for an unselected field, and 20,000 for a selected one. The cost of the extra reads for the main workload was not measured.

## After the pipelined cursor

[That cursor](../source/pipelined-cursor.md) is not used on MongoDB, where the server's threads are the limit and not the connection. Four concurrent updates of 1,000,000 documents in all ran with MongoDB 7.0 and three nodes on the same six cores.
The source used 3.6 to 4 of them, and the service about two. The median confirmation in each update of a run, in seconds and in the order of the runs:

| Build | Medians | The machine's load average |
|---|---|---|
| 36254ada | 7.5; 5.3; 6.1 | 33 to 43 |
| c1279e0c | 11.7; 8.1; 6.2 | 110 to 116 |
| c1279e0c | 12.7; 9.1 | 115 to 157 |
| 36254ada | 9.0; 6.2 | 128 to 173 |
| c1279e0c | 8.9 | Not recorded |

**The later build was slower in most updates, and we did not find out why.** It has many other changes, and the machine was busy. In the last run the third spool opened no cursor, so the longer stay of a stand-in is not the cause there.

The confirmations wait for the readers' lag. In the last run, 4 s of it arose within the first seconds, while the readers reopened as split cursors and delivered no new bump. It then grew slowly, because the source had no spare core for their eight threads.
Splitting without that pause would be the next step. The target of 1 s is missed.
