# Maintainability review

The modules were written in parallel, so repeated logic was likely. A model that had not written the code read `core`, `server`,
`cli`, the docs, and parts of `bench`, `rules` and the tests. It searched the other modules, and read only what the searches found.

Two clone detectors found almost nothing besides constructors and test fakes. Searching for the library calls that a job needs
(`ThreadFactoryBuilder`, `ATOMIC_MOVE`, `delayedExecutor`, `allOf`) found the real repetitions. Scripts listed unreferenced methods and
constants, tests without an assertion, package cycles, and links, keys and codes in the docs that the code lacks.

## Now written once

| Logic | Copies | Now in |
|---|---|---|
| A daemon thread factory | 12 | `DaemonThreads` |
| Deleting a directory tree; doing so by a rename first | 5; 3 | `Directories`; `DurableFiles`, moved from Raft to `core` |
| Allocating ports, from ranges that overlapped | 3 | `FreePorts` |
| Retrying a leader with a doubling timeout | 2 | `RetryPolicy` |
| Calling all live nodes | 2 | `Broadcast` |
| Reading the sentinel's epoch | 5 | `SentinelEpoch.readFrom` |
| The stage meter's name | 7 | `ConfirmationStage` |
| The lag limit; the share of all users | 2; 3 | `StreamStatus`; `RuleSetRecord` |
| Reading a rules file; `cluster.json` | 4; 2 | `InputFiles`; `ClusterDescriptor` |
| Fake metadata and cluster context | 2 each | The tests of `cluster` |

Behavior changed in three small ways. `rules deploy`, `doctor` and `cluster up` now read a rules file as `rules validate` does, with its
size limit and its message for invalid UTF-8. A head read fails up to 25 ms later. The gateway logs `CODE:` like the other modules,
instead of `[CODE]`.

## Other changes

- Every package has a description, and `ArchitectureTest` refuses cycles between subpackages. There were none.
- Names and about 60 comments used everyday words or metaphors (ledger, survey, trouble, "for good", nodes that know and tell).
  `initialNodes` is now `founders`, like its configuration key.
- Most event and admin API codes were undocumented, and "stream" had three meanings: see `docs/reference/error-codes.md` and the terms in
  `docs/architecture.md`.
- One method was dead. No error code or declared production dependency was.

## Left as it is

| Finding | Reason |
|---|---|
| `BsonCursor` in `rules` and `BsonScanner` in `source` both walk BSON elements | A real repetition. They differ in strictness and in effect (a rejected document or a retried reply), both are on the hottest path, and `core` has no BSON dependency. Merge them with a benchmark |
| Three YAML readers on one parser | Configuration must not echo values, rules need lines inside SQL text, and workloads derive seeds from paths |
| `AdminClient` and `LocalCluster` are in `bench`, though operators' commands use them | They belong in a module below `bench`. The move would have conflicted with most work in progress |
| `ReplicatorRpc.callMembers` resembles `Broadcast` | It completes at the first conclusive response |
| A module's root package holds both its shared types and its wiring | So it and its subpackages import each other; the cycle test excludes it |
| `RatisLog`, `StreamProtocol` and `PipelinedAppender` exceed 400 lines | By little, and they were being changed |
| Thirteen waits in `cluster` and `gateway` tests have Awaitility's default of 10 s | Raising it would loosen a check. Suspect them first on a very slow machine |
| `MongoFaultIT` and `ResnapshotIT` both damage the sentinel | One runs on MongoDB, the other on the simulator |
| `SyncRules.readsCollection` is called only by a test | Removing it would remove an assertion |
| `admin.listen` beyond loopback works without TLS, and a JWKS URL can be `http` | Neither is a default, and `deploy/config.yaml` has TLS. Only the cluster port enforces it |
| Without a quorum, `metadata export` writes the node's local copy and does not say so | It keeps recovery possible, but the copy can be stale |
