# Independent check of the promises

## Problem

The benchmark's checker was written beside the service and reads the simulator's commit order, so it can share their mistakes. A
reviewer who had written neither built a second client and checker from the documentation and the client protocol, before reading
any source. They are JavaScript, share no code with the repository, and are kept outside it so that they stay independent.

## Method

Nine writers each own some documents and write them one at a time, retrying idempotently until the source acknowledges. Every source
state is therefore one prefix length per writer, and a tablet's rows at a checkpoint bound those lengths. No commit order is needed,
so the same check runs on MongoDB. Writes insert, replace, reassign and delete, cross a row filter, change crews behind a lookup,
exceed the nesting limit, and on MongoDB form transactions.

54 tablets on two rule sets record every line. They use NDJSON, BSON and gzip, reconnect to random nodes, also in mid-checkpoint, go
offline, clear their data, and send requests to any node. 16 never have a row, and 6 read about 10 MB slowly, with pauses. One rule
set migrates all the time. Even seeds use `compaction_delay` 1 s, `resume_window` 15 s, `max_log_bytes` 16 MiB and
`replacement_timeout` 10 s; odd seeds use the defaults. Node and source faults overlap. The cluster must recover within 150 s.

## Promises and evidence

| Promise | What the record must show |
|---|---|
| P1, I3: exactly once, in order | A row's versions rise strictly in each bucket. A write has one operation ID, and an ID one content, on all tablets. Revisions are consecutive except across a MOVE or a visible snapshot. At the end, every tablet and a new download hold every write |
| P2, I4, I6, I8: whole checkpoints | At each checkpoint the rows equal a prefix of every writer, with no write missing that was acknowledged before an included one began. Checksums match. One checkpoint ID means one source state in all streams |
| P3, I1: no early answer | Every checkpoint at or above an answer, on any tablet, has every write acknowledged before the request. A connection opened after an answer starts no lower |
| No lost answer | A tablet without rows completes the answered checkpoint with no further request |
| P4, I7: never backwards | Neither IDs nor data go back on a tablet, even after it clears its data |
| P5, I10: visible re-snapshot | Each forced cause shows in status or events, P2 holds meanwhile, and no re-snapshot lacks a cause |
| I2: no clock | The same checks while clocks jump by +2 h and -5 min |
| I5 | Each operation is above its bucket's last checkpoint and within the announced one |
| I9, and the table in service/cluster/README.md | The same checks, and recovery, with old, empty, torn and corrupt disks on one node, on two, on a majority and on all; also with one follower lagging, the other forgetting and the leader paused |
| Idle streams | No re-snapshot after twice the retention without writes and then a leader crash |
| Hot counter | At most 300 bumps a second under 108 closed-loop requesters. 75,634 requests took 10,893 bumps, at most about 150 a second, so merging was tested but the cap was not reached |
| Atomic migration, isolation, rejected documents, transactions | No checkpoint mixes rules versions. The other three follow from the comparison of rows |
| No partial checkpoint, no priority 0, `write_checkpoint` on every line | Checked on every line |
| Tokens, request limits, admin authentication, no secret in logs, connecting while the source is down | 21 single checks, all as documented |

Not checked here: speed and capacity, RSocket and zstd, the rules language beyond three queries, the dashboard, and the refusal of
sharded sources. The load is a few hundred writes a second, so defects that need peak load are left to the benchmark's checker.

The checker can fail: it reported each of 12 edits to a clean record with the expected code. They include an answer one bump early, a
lost REMOVE, a repeated, reordered or skipped write, a lower checkpoint, another user's rows and a hidden re-snapshot.

## Counts

Runs lasted 240 to 420 s, except a first one of 40 s, on commits from 58f4f86 to bce71ad, with three or five nodes.

| | One machine | Nine virtual machines, mutual TLS |
|---|---|---|
| Checked runs | 35 on the simulator, 8 on a three-member MongoDB replica set | 2 on the simulator |
| Acknowledged writes | 3,072,894, with 120,820 crew changes and 34,687 transactions | 221,933 |
| Checkpoints | 2,601,792 | 155,045 |
| Answers | 427,820, of which 311,210 came from another node than the stream | 22,588 |
| Re-snapshots; tablets that changed stream | 815; 11,826 | 77; 627 |
| Node faults | 721 kills, 508 pauses, 150 partitions, 29 removals; 126 old, 106 empty, 51 torn and 70 corrupt disks; 32 losses of every copy of a log, an index or a stream's storage | 42, also on the source: power losses, some with old, empty or torn disks; pauses, partitions, packet loss, a slow disk, clock jumps |
| Source faults | 205 damaged sentinels, 171 kills, 86 pauses, 58 failovers, 96 invalidations, 28 expiries, 37 restores, 12 drops, 263 others | 13 damaged sentinels, 12 invalidations, 6 expiries, 6 restores, 29 others |
| Runs that failed | 4, and a fifth whose record was not checked; all are below | 0 |
| Waived after a lost log suffix; see below | 382 checksum failures, 762 repeated versions, 2,169 changed operation IDs | 0 |

Seeds 122, 126 and 142 passed after their fixes, but a seed fixes only the draws, not the timing; the evidence for each fix is a test
that fails without it. Seed 26 passed on both sources at bce71ad.

## Findings

No run had an early answer, a validated checkpoint with wrong data, a lost write or a decreasing checkpoint.

| Finding | How it was found | Outcome |
|---|---|---|
| A node exited when it was removed from a Raft group while catching up | Seeds 2 and 110; also by the benchmark's random faults | Fixed in f4b048f |
| With three of five disks empty, the metadata never recovered: a voter that is not a founder learned of its membership only from a leader | Seeds 122 and 126 | Fixed in 08f880b; `ClusterNodeTest` |
| A group had no leader although three of four members ran: only the member being removed had the last entry, and Ratis does not let it campaign | Reading Ratis, then a test | Fixed in 3fdc7da; `RestartTest` |
| After a full outage, a re-snapshotting stream that had lost its storage was never sealed, which blocked all migrations of its rule set | Seed 142 | Fixed in bce71ad; `ReplicatorServiceIT` |
| `rules migrate` during the rebuild of a lost stream discarded the scan without a message | Logs of seed 12 | Refused since e58e714; `RuleSetsTest` |
| If all disks are restored from backups and the stream re-snapshotted after the backup or must do so now, the lost writes get new operation IDs. Tablets that had them fail one checksum and download those buckets again | Seeds 1, 23, 100, 111, 209 and others | Inherent, and now documented. See below |
| With `complement` in the sentinel, the simulation's counter overwrites no longer reached the checks of range and decrease | Review | It now draws well-formed overwrites too |

The checker first counted the restored disks' case as a violation. It now waives the checks of single operations and one checksum
failure, only for buckets that were read while a majority's log suffix could be lost and only if the stream visibly re-snapshots
during that fault. Every checkpoint that validates is still checked in full. This is a relaxation. A second reviewer accepted it, because the
case is outside the stated assumption about disks, before it was extended to a re-snapshot within the lost suffix (seed 209).

The checker had one defect of its own, which a second round of the 12 edits exposed: it skipped the check that a forced re-snapshot is
visible for streams that were later rebuilt. Only seeds 20, 23, 26, 142 (repeated) and 209 were checked after that was corrected.

## A new user's installation

From the release archive and the documentation alone: three nodes with TLS on MongoDB, RS256 keys from a JWKS URL, the Node SDK, new
rules, the replacement of a dead node, and a deleted sentinel. Every step worked. `doctor` and `status` named the missing post-images
with their remedy, and `status --events` named the cause of the re-snapshot. About 35 commands with bad input found these, now fixed:

- A first `cluster up` on a busy port left a directory in which later values of `--base-port` and `--source-uri` were silently ignored.
- A missing environment variable gave a library's message.
- Every `rules deploy` printed `stalled` while the new stream elected its first leader.

Some messages for a directory or a binary file in place of a text file still show a Java exception's name.

## Repetition after the speed work

New seeds on one machine, each against the simulator and a three-member MongoDB. No run had a violation or used the waiver.

| Commit | Seed | Writes | Checkpoints | Answers |
|---|---|---|---|---|
| d626126 | 7001 | 205,957 | 181,335 | 34,112 |
| d626126 | 7002 | 219,586 | 160,454 | 29,714 |
| 2a2764a, the last change to the code | 7003 | 251,055 | 177,938 | 40,847 |

Each run had 12 to 24 responses `404 RULE_SET_NOT_FOUND`, which clients retry. They persist although a stopping gateway no longer
drops its rule sets; their cause was not traced.

## Later reviews

**The 404 responses.** The checker's records are outside the repository, so the cause was sought in a new run: nine clients sent requests
to three nodes during graceful stops, kills, a start from an empty disk, a full restart and deployments. None of about 17,400 responses
during the restarts was 404; a starting node reads the metadata before its gateway listens. Four were, from a node that had been paused
during a deployment. A gateway decided from its own copy of the metadata, which can lag. It now reads the metadata before it answers 404.
That the earlier responses had this cause is an inference.

**The waiver after a lost log suffix** was reviewed from the description above, not from the checker's source. It is sound, with its last extension.
Operation IDs follow from the source's order, except those of a scan. A re-snapshot inside the lost suffix therefore renumbers operations
just as one after the restore does. The waiver keeps the full check of every validated checkpoint, and those of P3 and P4, so it cannot hide a
wrong, early or lower checkpoint. It can hide an unrelated defect in single operations of the same buckets during the fault.

It must not be extended to a minority of old disks, although one old disk and one stopped member also lose a suffix. The guarantees cover that case;
see [the fences' entry](../source/stream-fences.md#clients-without-data). If a re-snapshot intervenes there too, a client still fails one checksum and downloads those buckets again.
