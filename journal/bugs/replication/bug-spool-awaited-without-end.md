# A stream waited for a lost spool without end

Found by an independent model tester.

**Symptom.** The source refused the stream's token while one spool's node was down. In a cluster without a spare node, the stream stayed `stalled` with
`SPOOL_AWAITED` until an operator acted, where P5 promises a re-snapshot.

**Cause.** The wait ended only when the spool answered or was replaced, and a replacement needs another node.

**Fix.** A spool that does not answer counts as lacking the position once the coordinator has marked its node as failed, which it does after
`cluster.replacement_timeout`. The stream still asks it first, because a node that has returned stays marked until it has settled.

**Tests.** `IngestLivenessTest.resnapshotsOnceNodeOfAwaitedSpoolHasFailed` and `resumesFromSpoolThatAnswersAlthoughItsNodeCountsAsFailed`. The tester's
reproduction passed.

**Cost.** A spool that returns later than that no longer prevents the re-snapshot.
