# A server parameter of the source shards can make answers early (open)

- **Found by** a review by a model.
- **Symptom.** With `coordinateCommitReturnImmediatelyAfterPersistingDecision: true`, which is not the default, a bump can precede a transaction that was acknowledged before its round.
- **Cause.** The coordinator then acknowledges before any participant has logged the commit, so the round's no-ops precede it.
- **Attempt.** `doctor` cannot read the parameter. On 7.0 and 8.0, mongos answers `getParameter` with "no option found", and the service's user does not exist on the source shards. It now warns that it could not check it.
- **Rejected.** Each round could list the coordinators and wait for those that have decided. That would delay every confirmation under the default too, and a hanging coordinator would stop all bumps.
- **Test.** `ShardedSourceIT.ordersBumpAfterTransactionThatIsAcknowledgedAtItsDecision` is expected to fail.
