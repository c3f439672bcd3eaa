# Explicit dependencies and a typed admin client

## Dependencies

`ClusterContext` gave every service thirteen facilities, so a constructor did not show what the class used. Most users needed the node's ID, the RPC
endpoint, the metadata and the failure detector together, because a call to another node takes all four. Those four are the record `ClusterClient`, and
the others are parameters. This added 134 lines to the service, mostly parameter lists and imports, and removed a fake and two reflective proxies from the tests.

## Admin client

The records stay in `control`, and `admin` imports them. Moving them into `admin` would also have moved the status records of the replicator, ingest,
storage and the gateway. The benchmark may not import `control`, because its checker shares no code with the service, so it and the integration tests read
plain JSON through `JsonAdminClient`. That also makes a renamed field fail a test, which shared records would hide.

The expectation that records would shorten the commands was wrong: a JSON path tolerates a missing field by itself, and a record needs a null check. The
service grew by 90 lines. Replaying the recorded responses of all three releases gives the same text as the commands of 0.3.0 did. Two things needed care:

- Jackson creates an unwrapped record even when the JSON has none of its fields, so `NodeView` and `SpoolView` turn an empty one into null.
- A condition code that this release lacks is decoded as null. `status` then prints the message without the code, and `status --json` still has it.
