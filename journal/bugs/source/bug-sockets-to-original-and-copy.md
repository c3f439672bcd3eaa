# A verified node used sockets that led to a copy

- **Found by** a model, while it fixed [a related bug](bug-new-sockets-reach-copy.md).
- **Symptom.** After a change of a DNS entry or proxy, the driver's monitors stayed connected to the original, and new pooled sockets reached a copy. The node
  stayed verified, read the copy, and bumped its sentinel if that was exact.
- **Cause.** The connection generation followed only the monitors.
- **Fix.** Each pooled socket first sends `hello`, and carries commands only if it leads to the process that the monitors know (`SocketInspector`). Otherwise the command fails
  unsent and all driver clients are replaced, whose monitors raise the generation. So do two clients' monitors that see different processes at one address.
- **Tests.** `ChangedRouteIT`. It also fails if a later driver encodes a command before it checks out the socket.
- **Cost.** One round trip for each new socket to MongoDB. After a change of the route, commands can fail for 3 s. A host that balances sockets over several
  members of a replica set is unusable.

**On DocumentDB** a router's `hello` does not identify a database, so release 0.5.0 did not check its sockets. It rejected these designs by counterexample.

| Check of each new socket | Why it was rejected |
|---|---|
| Raise the generation | The verification's marker can use another socket of the pool |
| Write a marker through it, which an accepted socket must find | A write that times out closes its socket. While writes take over 1 s, no bump would be sent, although such bumps now confirm edits |
| Find a new marker through it | Cursors and scans would need a write majority, and peers, after each timeout |
| Read a sentinel that is not below the last known one | An exact copy and a mirror pass |

No read of the database's content can close this case. Take two executions in which a read times out, the driver replaces its socket, and the source has committed no write since the copy was taken.
In one the new socket leads to the original, and in the other to the copy. Every document, UUID and token that the socket returns is the same in both. Only a later write separates them, so the
case is detectable, but only if no new socket is used until a write has committed. The table's second and third rows show what that costs.

Release 0.6.0 builds the last row after all (`RouterSockets`), because its counterexample is narrow: a running cluster bumps the sentinel at each keepalive, so a copy is exact only until the next one.

- A socket first reads the sentinel, and must return at least the counter that its address returned last. It repeats that read once the counter has risen, which rejects a copy that was exact
  when the socket opened. After that it is trusted. A failure replaces the driver clients, as on MongoDB.
- The comparison is with the last counter and not the highest, and only within one connection generation. Otherwise a restore from backup would refuse every new socket.
- **Cost.** Up to two reads for each new socket. If a new socket is the first to see a restore or a deleted sentinel, the node reconnects and verifies again.
- **Limit.** An exact copy is accepted until the node sees the next bump, and stays accepted if that bump goes to the copy. A mirror that never lags passes too. The proof above covers the first.
- **Tests.** `ChangedRouterRouteTest`, `RouterSocketsTest`. The test that was expected to fail had no sentinel in either database; it now tests the limit.
