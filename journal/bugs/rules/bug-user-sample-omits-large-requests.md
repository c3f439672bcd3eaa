# The user sample omitted clients with many buckets

Found by an independent model tester.

**Symptom.** A misspelled claim was not held once the clients had reconnected with 250 buckets each.

**Cause.** The sample's size limit counted bucket positions, which the sample does not contain.

**Fix.** It counts only claims, parameters and subscriptions. Clients with over 32 KiB of those share a limit of 4 MiB on each gateway, so a sample is empty only if no client is connected.

**Tests.** `AdmissionTest.samplesUserWithManyBucketsOrLargeClaims`. The tester's reproduction on real processes was run once after the fix, and
passed.

**Cost.** None.
