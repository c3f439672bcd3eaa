# Closed sessions filled the heap during an outage

- **Found by** an independent model tester.
- **Symptom.** With the source down, a node with a heap of 512 MB exited after 21,900 connects of clients without buckets.
- **Cause.** A closed session stayed in `CutoverRequests` until its stream committed a request.
- **Fix.** Closing a session ends its wait.
- **Tests.** `AdmissionTest.releasesClosedSessionWhoseCutoverRequestIsNotCommitted` failed without the fix.
- **Cost.** None.
