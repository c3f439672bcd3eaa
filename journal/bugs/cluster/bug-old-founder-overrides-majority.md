# A founder's old disk overrode the intact majority

**Found by** an independent model tester. A cluster grew from one node to three. The founder returned with an earlier disk and heard no peer for its
first seconds. The other two adopted its metadata and exited with `NODE_REMOVED`, and a confirmed deployment was lost.

**Cause.** The founder elects itself as the sole voter, in a high term. The restart rule preferred that log, metadata clients accepted any leader with
the cluster's ID, and a missing node record counted as a removal.

**Fix.** A member stores where its log ended when it first resumed alone (`SoleVoterGuard`). A peer that has committed a later configuration of several voters counts that log
as empty, and the founder does not add that peer. The majority elects a leader, which replaces the founder's log; one returning member replaces nothing.
A removal leaves a tombstone, and a node refuses a leader that has neither a record nor a tombstone of half of the voters.

A model's review found a related path: a voter deleted its metadata log at its start if its stored copy predated its membership. Only a copy that a linearizable read has confirmed deletes the log now.

**Test.** `RestartTest.intactMajorityReplacesLogOfFounderThatResumedAlone` and `founderThatResumedAloneCannotAddMemberWithLaterConfiguration`; `StaleMetadataTest`.

**Cost.** Optional JSON fields in the manifest and two replies, and one metadata record for each removed node ID. The refusal by metadata clients needs feature level 5.
In a cluster of two nodes, the intact one waits until the founder is restarted with an empty disk.

**What the cluster alone cannot prevent.** While the founder is cut off, it has the same disk and receives the same messages as a restored cluster of one node that never grew.
So it served its old rules, and a deployment made on it was lost when the majority reached it.
We took that for a proof that no fix exists, but it ignored the source. Since 0.6.0 [the sentinel counts the changes of the voters](../../source/metadata-generations.md). The founder still leads its own logs
(`RestartTest.founderWithDiskFromBeforeGrowthLeadsAloneWhileItHearsNoPeer`), but serves nobody (`OutdatedMetadataIT`).
