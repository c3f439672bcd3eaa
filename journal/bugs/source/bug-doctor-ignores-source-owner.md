# `doctor` passed on a database of another cluster

- **Found by** an independent model tester.
- **Symptom.** `doctor` exited with 0 on a node that reported `SOURCE_OWNED`.
- **Cause.** It checked the permission to write the sentinel, but did not read it.
- **Fix.** `SourceOwnerCheck` compares the sentinel's cluster ID with the one in the node's copy of the metadata. A difference is an error. A node without a copy gets a
  warning, because it may be about to join the owner.
- **Test.** `ClusterIdentityIT.reportsOwnerOfSourceInDoctor` failed without the fix.
- **Cost.** One more read, and a warning on each node that is added to a cluster.
- **Second fix.** An independent model tester deleted the other cluster's sentinel. The node stayed refused, as the metadata records that owner, but `doctor` reported
  "The source database names no owner" and exited with 0. `SourceOwnerCheck` now reads that record from the node's copy of the metadata.
  `SourceOwnerCheckTest.reportsRecordedForeignOwnerAfterSentinelIsDeleted` failed without it.
- **Third fix.** A sentinel of release 0.1.0 names no owner, and one of a later release may not either. Both passed. The first is now a warning on a node whose metadata has no epoch, because that node may be about to join
  the owner, and the second an error. `SourceOwnerCheckTest.reportsSentinelOfOtherReleaseThatNamesNoOwner` shows both.
