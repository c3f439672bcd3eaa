# A client got a lower checkpoint in another rule set

Found by an independent model tester.

**Symptom.** A user's new token selected a rule set whose stream was paused, and a confirmed edit was reverted.

**Cause.** Admission took any stream's bucket prefix for one of this rule set.

**Fix.** A client with buckets of another rule set waits for a new checkpoint. One with buckets of a deleted stream starts at the lower bounds of all
rule sets.

An SDK reports no bucket without operations, so a client without rows looked like a new one, which must get the last checkpoint of a stalled stream.
A checkpoint whose buckets are all empty now has the marker bucket `STREAM#~empty` (`OriginMarkers`). It is removed only after the client's first data.

**Limit.** A client has neither rows nor a marker if a gateway without markers served it last, or if its connection ended between a checkpoint line that removed all
its buckets and the next data line. If it changes its rule set at that connect, it can get a lower ID. That checkpoint confirms no edit.
A client that has cleared its data is in the same state, and the request of either equals that of a new client. `servesClientOfAnotherRuleSetThatReportsNoBucketAsNewClient`
tests the limit. These designs were rejected on paper:

| Design | Why |
|---|---|
| Admit every client without buckets at a new barrier | The lower ID needs a stream that lags or cannot publish, and exactly then a new client must get the last checkpoint |
| Remember the last checkpoint of each `client_id` | A replicated write before each completed checkpoint of each client |
| Send the new marker's data before the checkpoint line | Data of a bucket that no checkpoint has listed, which PowerSync's service never sends |
| List one old bucket until the new marker is stored | The checkpoint would name a bucket that the user may not read, at every migration |

The last two close only the gap between two lines, and not the case of a cleared client. That gap is still open, and neither was built: each sends every
migrating client a sequence of lines that no SDK has been tested with. `AdmissionTest.leavesClientABucketWhereverItsMoveToAnotherStreamEnds` is the expected failure.

**Tests.** `AdmissionTest.withholdsLowerCheckpoint*`, `keepsEmptyMarkerUntilClientHasStoredItsFirstRow`. The tester's reproduction on real processes was run once after the fix, and passed.

**Cost.** One sentinel round trip for a client that changes its rule set, and 503 while the new stream snapshots. A client without rows downloads one MOVE.
