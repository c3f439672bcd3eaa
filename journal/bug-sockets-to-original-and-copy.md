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
- **What remains.** The process of a DocumentDB router does not identify a database, so its sockets are not checked.
