# A node that was removed without a tombstone cannot rejoin on its disk

**This is a limit.**

- **Found by** an independent model tester.
- **Symptom.** Two of three nodes were removed under bc027831. After an upgrade, one of them started on its disk, waited with `METADATA_UNAVAILABLE`, and advised emptying the only intact node.
- **Cause.** That build records feature level 5 but writes no tombstones, so its metadata looks like that of a founder from before the cluster grew.
- **Why it is not fixed.** The leader's node records and tombstones are the same in both cases, and accepting an old founder loses data. The removed node can join with an empty disk,
  which the error now advises first. Comparing the leader's `soleVoterSince` with the removed node's configuration was considered and not built: it would also accept an old founder that has grown and shrunk again.
- **Test.** `StaleMetadataTest.refusesLeaderThatRemovedVotersWithoutTombstones` shows the limit.
