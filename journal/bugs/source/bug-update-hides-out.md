# On DocumentDB, an update just before `$out` allowed an early answer

- **Found by** an independent model tester, in the [fix for reinserted keys](bug-reinserted-reference-key.md).
- **Symptom.** The reference key was updated, `$out` replaced the collection, and a client requested a checkpoint, all within the change stream's lag. The answer kept the removed rows.
- **Cause.** The update's event excused the missing key. It shows only that the key existed after the earlier requests, but the check also served later ones.
- **Fix.** A check whose reply lacks a key serves only the requests that the stream had received when it began.
- **Test.** `UnreportedChangeTest.answersAfterOutThatFollowsLaggingUpdateOfReferenceKey`.
- **Cost.** After a delete of a reference key, requests in transit wait for a further check.
