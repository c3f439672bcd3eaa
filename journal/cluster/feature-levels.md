# Feature levels and the RPC greeting

## Problem

At f8019b9 every format accepted one version, RPC methods had none, and an update of a metadata record erased the fields that the
updating node did not know. No format could change without stopping the cluster, and nothing kept an old binary out afterwards.
The design had to work against f8019b9 as released, which knows nothing of levels.

## How a node states its level

| Option | Result |
|---|---|
| The coordinator asks each node by RPC | Not built. The answer and the raise are not atomic: a node can be rolled back between them |
| A separate metadata key per node | Not built. f8019b9 leaves unknown keys alone, so a rolled-back node would still claim level 2 |
| A field of the node's record | Chosen. f8019b9 rewrites its record at each start and so erases the field, under the same compare-and-set as the raise |

An old node also erases the field when it drains or fails a new one. That only delays the raise, and the new node writes it again.

## Keeping an old release out

A check at registration is too late: a node opens its metadata log before it registers, can win the election, and would then accept
itself. So there are two checks, and neither needs the old release's cooperation:

- The stored metadata image has the level as its version byte. f8019b9 reads it first and exits; `UpgradeIT` compares the hashes of
  all its files before and after.
- Each connection starts with a greeting, carried in the body of a keepalive frame, which f8019b9 ignores. No greeting means level 1.
  With an empty disk f8019b9 therefore gets no answer. It hides the cause of a failed call, so only the other nodes name the reason.

A new frame type for versioned calls was rejected: f8019b9 treats every unknown type as a request and would misread it.

`RollingUpgradeIT` (60 clients, about 4,000 writes, three nodes, a shared machine): no violation and no re-snapshot.

## A node at a new IP address

The moved node reached its peers, but they dialed its old address, so it received no feeds. The JVM caches a name for 30 s.
A shorter cache does not help against a stale DNS server, so peers fall back to the address from which the node is connected.
The first design preferred that address to DNS. It was dropped before it was built, because two processes with one name would
then take turns as the same Raft member. With DNS first, an old address that drops packets costs the connect timeout of 1 s.
The sender's own view of its socket must equal the receiver's, port included: with a tunnel on both sides, the IP addresses
alone are both 127.0.0.1, and a node would dial itself.

## Sockets

Closing a self-connection is not enough, since any outbound socket can be given a stopped neighbour's port. With `SO_REUSEADDR` on
outbound sockets the neighbour can listen regardless. For idle sockets, refusing new ones at a limit would lock out real peers, so the
oldest socket of the host with the most is closed. Without the limit, 3,000 sockets exhausted a node's 2,048 descriptors in `ClusterPortIT`.
