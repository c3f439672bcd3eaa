# One slow event stopped a stream

- **Found by** an independent model tester.
- **Symptom.** No edit was confirmed after a document of 4 MB that the simulator took 5 s to deliver, or after a transaction on MongoDB with
  1,500,000 writes to a collection that no rule reads. The stream stayed `stalled` with `SOURCE_TIMEOUT` and a timeout of 1 s.
- **Cause.** Every reopened cursor repeats the last sentinel event, and both `TimeoutLevel` and `SourceReader` took that for progress, so no timeout grew.
  Back pressure also reset a stream's timeout, and `CursorSupervisor` ended at 48 s, below the documented 256 s.
- **Fix.** Only a higher counter resets either timeout, and the supervisor's grows to 300 s. So that this long timeout does not delay a stream whose own cursor
  has failed, the stream asks about the readers after 1.25 s of silence on the spools.
- **Tests.** `TimeoutLevelTest.growsAlthoughLateReopensRepeatSeveralSentinelEvents`, `CursorSupervisorTest`, and `SlowSourceTest`'s
  `readersPassSlowEventAlthoughEachCursorRepeatsSentinelEvent` and `reopensFailedOwnCursorWithoutAwaitingRaisedTimeoutOnSpools` failed without the fix.
  In the tester's case, one run each, events of 5 s and 18 s were confirmed after 20 s and 60 s.
- **Cost.** A slow event takes three to four times its delivery time. After minutes without any sentinel event, a cursor that answers but delivers nothing is
  replaced after up to 300 s instead of 48 s.
