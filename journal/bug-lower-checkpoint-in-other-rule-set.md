# A client got a lower checkpoint in another rule set

Found by an independent model tester.

**Symptom.** A user's new token selected a rule set whose stream was paused, and a confirmed edit was reverted.

**Cause.** Admission took any stream's bucket prefix for one of this rule set.

**Fix.** A client with buckets of another rule set waits for a new checkpoint. One with buckets of a deleted stream starts at the lower bounds of all
rule sets.

**Still open.** A client that never received a row in its previous rule set sends the same request as a new client, which must get the last checkpoint
of a stalled stream. The gateway cannot tell the two apart, so the former can get a lower ID. That checkpoint confirms no edit. Its test is expected
to fail.

**Tests.** `AdmissionTest.withholdsLowerCheckpoint*`. The tester's reproduction on real processes was run once after the fix, and passed.

**Cost.** One sentinel round trip for a client that changes its rule set, and 503 while the new stream snapshots.
