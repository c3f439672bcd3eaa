# A reply that was still arriving counted as silence

Found by an independent model tester.

**Symptom.** On a source link of 1 MB/s, large writes stopped confirmations for many times their transfer time. One node, one or two runs each:

| Write | Before | After |
|---|---|---|
| One document of 8 MB | 90 s, 90 MB transferred | 17 s, 16 MB |
| 300 documents of 100 KB | 192 s, 191 MB | 35 s, 35 MB |

**Cause.** A fetch returned only with the complete reply, so `CursorSupervisor` closed each cursor as silent. The abandoned replies kept
arriving, and slowed that of the next cursor.

**Fix.** Until a cursor has read a new sentinel event, `ChangeBatchReader` runs its getMore on another thread. One that outlasts the socket's read and
connect timeouts is receiving bytes, and is reported as an advance. A silent server still fails at the read timeout.

**Test.** `SlowReplyIT`.

**Cost.** A new cursor's first getMore commands use a second thread. The first slow reply is still abandoned, so it is transferred twice.
If the next cursor's socket is slow too, that cursor is kept for as long as bytes arrive.
