# The scrubber never left a busy queue

Found by an independent model tester.

**Symptom.** One replicated collection was a queue with ascending keys and 5,000 inserts a second. The scrubber followed its end for ever, compared no collection with a later name, and reported nothing.

**Cause.** Each read extended to the collection's open end, and the code assumed that the rate of a late pass, 4,000 documents a second, exceeds that of any application.

**Fix.** The scrubber notes the last key of each key type when it reaches that type. Once it is past that key, it continues after the current last key, so one read ends the type. The next pass compares the appended keys.
The key is not stored: a new coordinator notes a later one, which prolongs the pass only once.

| Rejected | Reason |
|---|---|
| End the collection at the noted key | Keys of a later type would never be compared |
| Limit the documents to twice the collection's count | The count can be 0 after a crash of MongoDB, and every pass over a queue would be reported as incomplete |

**Test.** `ScrubberTest.passesQueueThatGrowsFasterThanAnyRate` failed without the fix.

**Cost.** One indexed query for each collection and key type in a pass, and one more where keys were appended.

## A key after the queue

A second model tester added one document whose key sorts after the queue's, and the pass was stuck again. Compound keys such as `{tenant, sequence}` have that shape too, and no query names the end of such a queue.

The rejected limit is therefore the second bound. A pass that has read twice a collection's initial count, and one chunk, skips its rest and reports `SCRUB_INCOMPLETE`. Before that it counts the documents, and continues if the statistics were wrong.
`reportsQueueThatGrowsBelowItsLastKeyAndComparesLaterCollections` failed without it. The keys after such a queue are compared only by `verify`.
