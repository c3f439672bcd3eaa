# A document in over about 20,000 buckets is rejected, although 100,000 array elements are allowed

- **Found by** an independent model tester, with 30,000 user IDs in one array and a row of 10 bytes.
- **Symptom.** Status listed the document as rejected, and its row left every client. It was within every documented limit.
- **Cause.** Each bucket counts about 1.3 KB against the 28 MiB of a document, and the docs omitted that. The removals from a document's old buckets share a log entry of
  32 MiB with its next version, which can have 28 MiB, so the weight limits them to under 2 MiB.
- **Not fixed.** The docs now state the limit. The removals from 100,000 buckets take over 3 MB even in their shortest encoding, so that count needs a larger log entry or
  a lower limit for rows. The first changes a format, and the second rejects documents that are accepted today.
- **Test.** `DocumentEvaluatorTest.rejectsSmallRowInOneBucketForEachAllowedArrayElement` shows the limit. Another test there accepts 20,000 buckets.
