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

## Rows from another database

Refusing roles depends on each node's own check, so the leader also checks each chunk. The sentinel that a worker reads with a chunk was committed
before the chunk's barrier was requested, so it must arrive in the stream before that barrier, with the same random nonce. This costs no request.
In the simulation, a worker with a foreign sentinel broke P2 before this check at counter leads of 0, 1 and 1000, and a worker with stale reads
blocked the snapshot for ever. The check also rejects the simulated defect of a worker that reuses a read from before a restore, so that test now
asserts the rejection instead of a violation.

## What this does not detect

A continuously updated mirror with the same database name carries the advancing sentinel, so a node that is configured with it is accepted.
A recorded host name that resolves, on one node only, to a copy with an intact sentinel is also accepted; the leaders discard that node's chunks.
