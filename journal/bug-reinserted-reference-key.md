# Open: on DocumentDB, a reinserted reference key hides a `$out` from an answer

Found by an independent model tester.

**Symptom.** `$out` empties a collection, a client requests a checkpoint, and the application inserts the reference key again before the catalog check. The answered checkpoint keeps the removed rows.
The insert's event then causes a rescan.

**Cause.** The check finds the key, and the stream answers before it has received that event.

**Attempt.** The case is detectable: `AnswerGate` withheld the answers of each check until a barrier that followed its reply, and the test passed. It was withdrawn because every confirmation on DocumentDB then waits twice for the
change stream's lag. `IngestLivenessTest.addsNoDelayToThatOfLaggingReaders` failed for 4 of 10 seeds. With one node and one client on the simulator, on four cores of a shared machine, the median
answer took 24 and 23 ms in two runs, instead of 17 and 18 ms.

**Test.** `UnreportedChangeTest.answersAfterOutWhoseReferenceKeyIsInsertedBeforeCheck` is expected to fail.
