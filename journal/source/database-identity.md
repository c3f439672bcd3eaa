# Which database a node may use

## Problem

A node trusted its own `source.uri` and `source.database`. With an empty database it declared the sentinel damaged and repaired it there, which
stopped every stream or, on all nodes, emptied every client within 40 s. A node that reported `SOURCE_OWNED` still served scans, and the other
cluster's sentinel passed the freshness check because it had the same epoch and a higher counter: 100 of 600 rows came from the wrong database.

## Options

Only the last was built. The others were rejected by counterexample.

| Evidence of identity | Why it is not enough |
|---|---|
| The cluster's ID in the sentinel | A copy has it, and an empty database looks like a deleted sentinel |
| A collection's UUID or the replica set's ID | A copy of the files keeps them, and a restore in place can change them |
| The configured address alone | Nodes may reach one source through different proxies or seed lists, and host names change in rolling restarts |
| A vote of the running nodes alone | All nodes can be wrong at once |
| A recorded address, which a node extends by seeing the sentinel advance where it writes nothing | Chosen. It needs no new format in the source, and nodes of earlier releases provide the advancing sentinel during an upgrade |

A move always starts an epoch. An exact copy and the original cannot be told apart, so an operator who only changes host names all at once pays
for a re-snapshot; a rolling change costs none.

The hold for an emptied database compares counts, not the existence of collections, because a running application creates them again with its next
insert. It is stored in the metadata and does not end by itself, because a restore can bring the sentinel back before the documents.

## Collections that are dropped after the sentinel

The repair takes milliseconds, so a script that dropped the sentinel first passed the comparison, and the re-snapshot then emptied every client (`DatabaseIdentityIT`).
The comparison is now repeated at the end of that re-snapshot. By then the index has lost the rows, so the earlier counts are stored in the metadata.
A fence is the gate: a stream cannot pass it unknowingly, and reaches it only when its snapshot is complete. Other re-snapshots need no metadata quorum to end.

Drops that arrive through an intact change stream with an intact sentinel are ordinary writes and keep replicating. That includes drops after the re-snapshot has been published,
which for a small database can be within a second of the repair. Holding those would need a timer, and would stop the replication of a deliberate drop.

## A live mirror

A mirror carries the advancing sentinel, so a node that was configured with one was accepted. That breaks P3: as the writer, the node bumps the mirror's sentinel, and its
reader can deliver that bump before the mirror has received the client's edit. No read distinguishes a mirror without lag from another route, but a write does, because it never
reaches the original. The node therefore writes a marker document and requires that a node with a recorded address finds it. A bump could not serve as the marker, because the next bump overwrites it.

## Elections

A refused node could win a stream's election and hand over afterwards. It now campaigns only after the log has had no leader for 2 s. It cannot be excluded altogether: it may have the only
complete log among the running members, and when all nodes are refused, clients need a leader to confirm their last checkpoint. Such a leader cannot call the source.

## Rows from another database

Refusing roles depends on each node's own check, so the leader also checks each chunk. The sentinel that a worker reads with a chunk was committed
before the chunk's barrier was requested, so it must arrive in the stream before that barrier, with the same random nonce. This costs no request.
In the simulation, a worker with a foreign sentinel broke P2 before this check at counter leads of 0, 1 and 1000, and a worker with stale reads
blocked the snapshot for ever. The check also rejects the simulated defect of a worker that reuses a read from before a restore, so that test now
asserts the rejection instead of a violation.

## What this does not detect

All nodes can be upgraded at once from release 0.2.0 or earlier, which recorded no address, and be configured with an exact copy in the same step. The nodes' disks and every reply
of the source then equal those of an execution in which the database only got new host names, so nothing can refuse the first and accept the second. The cluster replicates
the copy correctly, and an older copy causes a re-snapshot. Edits that the backend writes to the original are not writes to the source, so P3 does not hold for them.

A recorded host name that resolves, on one node only, to a copy with an intact sentinel was also accepted until release 0.5.0, on the wrong assumption that it was enough for the leaders to discard that node's chunks. See [the bug](../bugs/source/bug-node-routed-to-copy.md).
