# A full admission queue refused every connect after an outage

- **Found by** an independent model tester.
- **Symptom.** The metadata had no quorum for 45 s while 10,000 clients retried at one node. In the 73 s after its return, that node served none of them, although it was ready.
- **Cause.** The probe of an outage is the oldest waiting session, which in a full queue expires during its read. Only the success of a session that was still queued ended the outage.
- **Fix.** Every successful read ends it.
- **Test.** `AdmissionQueueTest.endsOutageAtSuccessfulReadOfProbeThatHasExpired` failed without the fix.
- **Cost.** None.
