# One failed query removes all rows of a document (open)

- **Found by** a review by a model, among the documented limits.
- **Symptom.** A document that fails one query's expression, or exceeds a limit, leaves all its buckets. The edit is confirmed, and status lists the document as rejected.
- **Cause.** `CollectionEvaluator` rejects the document at the first failure, and an index record has either rows or a rejection.
- **Failed attempt.** Dropping only the failed query's rows was built, and it grants data. Of a document's rows with one bucket, table and ID, only the last query's is sent.
  If that query fails, the earlier query's row takes its position, with columns that the rules replace for this document.
  `DocumentEvaluationTest.exposesNoReplacedRowIfTheReplacingQueryFails` failed with that change, and now guards against it.
- **Not tried.** Dropping all of the document's rows in the failed query's table would pass that test. It needs an index record with both rows and a rejection, or the failure would be invisible
  in status. That is a new format, which the staged rules' disputes, the shard that counts a rejection and the resume digest must all handle. The failed table's rows would still disappear.
- **Tests.** `DocumentEvaluationTest.keepsRowOfAnotherTableIfOneQueryFails` and `DocumentEvaluatorTest.acceptsSmallRowInOneBucketForEachAllowedArrayElement` are expected failures.
  The second asserted the rejection as a limit before. A larger log entry would lift that limit.

## A row that no client can accept

No fix exists for it. A checkpoint request names no document, so either all answers stop or one lacks the row. Keeping the previous version would show a stale row after its
confirmation, and leak it if the write revoked access. Withholding answers by bucket fails when the bucket's own expression is what failed.
