# A node repaired the sentinel of a copy that only its new sockets reached

Found by an independent model tester, in [the verification of connections](bug-node-routed-to-copy.md).

**Symptom.** The writer's address began to lead to an older copy while its sockets stayed open. After some timeouts it started an epoch in the copy, and the whole cluster stopped confirming.
If all its sockets had moved, the cluster re-snapshotted from the copy and answered early.

**Cause.** Only the driver's monitor shows a reconnection, and a timeout replaces a pooled socket without it.

**Fix.** The writer repeats the verification before it concludes that the sentinel is damaged.

**Test.** `SentinelServiceTest.startsNoEpochForOlderCopyThatOnlyNewSocketsReach`.

**Cost.** One more marker before a repair.

**What remains.** The driver chooses a pooled socket for each command, so a node with [sockets to both databases](bug-sockets-to-original-and-copy.md) could pass the verification.
