# A node that restarted without a metadata quorum started no reader

Found by an independent model tester.

**Symptom.** With two of three nodes down, a restart of the third let every position expire although the source was reachable. The node answered
neither `status` nor `metadata export`, and the export of a running node without a quorum did not say that it could be stale.

**Cause.** Every service started only after the node had registered in the metadata.

**Fix.** After the first registration attempt has timed out, the node runs a provisional spool from its copy of the metadata. That copy can be stale,
so the spool answers no request and deletes events only for lack of space. It starts only if the copy records the node's address and the sentinel has
the cluster's ID and the copy's epoch. `ProvisionalSentinel` writes only the reader's barriers, under the same condition. When the node has joined,
it deletes the new segments if the address or the epoch has changed. The node also answers `status` and `metadata export`, and an export without a
quorum is marked.

**Tests.** `ProvisionalSentinelTest`, `ProvisionalSpoolTest` and `IngestIT.readsSourceAndAnswersOperatorAfterRestartWithoutQuorum`. The reproduction
on real processes passes.

**Cost.** The reader starts about 10 s after the process. A node that has missed `move-source` bumps the abandoned database until it joins, as a
running node without a quorum does. Exports can have the new record `exported-without-quorum`.
