# Clients were served by a stream to which they were not routed

Found by an independent model tester.

**Symptom.** While the serving stream re-snapshotted, a new client got the rolled-back rules and other users' rows. A model's review found the same
for a connected client that awaited its cutover.

**Cause.** Admission fell back to any stream that had reached the client's lower bound, and a session kept its previous stream until the cutover.

**Fix.** A session gets rows only from its routed stream, and otherwise waits. Bucket names are client input, so they cannot select a stream.

**Tests.** `MigrationTest.withholds*Resnapshots`, `sendsNoRowOfRolledBackStreamWhileTheCutoverIsPending`. The tester's reproduction on real processes
was run once after the fix, and passed.

**Limit.** A client of a deleted stream waits until its new stream passes the lower bound. It can have completed any checkpoint up to that bound, and
an interrupted or empty bucket's position does not show which. `AdmissionTest.withholdsLastCheckpointFromClientOfDeletedStreamUntilStreamPassesLowerBound` shows the limit.

The wait is required while the head is below the deleted stream's final checkpoint. One client has stored only the first page of a bucket. Another completed that final
checkpoint, then had its buckets replaced, and stored the same page. Both send the same request, and the head would revert the second one's confirmed edits (P4).
The bounds of other rule sets count because no record says to which rule set a deleted stream belonged. Such a record would shorten the wait; it was not built.

**Cost.** While two versions exist, a connecting client can wait for a whole re-snapshot. A moving client pauses for one sentinel round trip.
