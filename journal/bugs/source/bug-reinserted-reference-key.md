# On DocumentDB, a reinserted reference key hid a `$out` from an answer

Found by an independent model tester.

**Symptom.** `$out` emptied a collection, a client requested a checkpoint, and the application inserted the reference key again before the catalog check. The answered checkpoint kept the removed rows.

**Cause.** The check found the key, and the stream answered before it had received the insert's event, which reveals the truncation.

**Fix.** `AnswerGate` withholds the answers of a check until a barrier that follows its reply. The next check runs meanwhile. A reopened cursor discards the checks that no barrier
has confirmed, as it does scans, because a restore can undo the insert that a check has read.

A first version waited up to three times for the change stream's lag, and failed `IngestLivenessTest.addsNoDelayToThatOfLaggingReaders`. Two additions pass that test unchanged:

- A check sends a barrier of its own if another is outstanding.
- A check serves every request through the sentinel that it read first, although the stream has yet to receive them. That ends at the first event which removes a checked key or
  fills a collection without one. A stream that has not reached the previous poll's sentinel starts a check after each poll.

**Tests.** `UnreportedChangeTest.answersAfterOutWhoseReferenceKeyIsInsertedBeforeCheck` and `answersAfterOutIfRestoreUndoesInsertThatCheckHasRead` fail without the fix. The three tests after them cover the additions.

**Cost.** On DocumentDB, each confirmation waits for a further bump. In the model, with readers that lag by 2 s, a single request took 2.4 to 4.3 s over 30 seeds instead of 2.0 to 2.4 s.
No request is answered while cursors reopen at intervals shorter than the lag. MongoDB needs no checks.
With one node, 300 clients and 20 edits a second on the simulator, on four cores of a busy machine, three alternating runs had a confirmation p50 of 21, 18 and 31 ms, against 23, 20 and 23 ms
at 36f8fcc. The p99 was 136, 38 and 73 ms, against 50, 46 and 53 ms. That noise exceeds the difference, and the cost at the peak is not measured.
