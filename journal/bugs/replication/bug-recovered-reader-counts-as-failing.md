# A reader that was reading an outage's backlog counted as failing

- **Found by** a model, in [a run at the peak](../../measurements/release-0.7-at-scale.md#a-source-outage-and-a-rolling-restart) that cut the nodes off from the source for two minutes.
- **Symptom.** For 70 s after the link had returned, status showed all spools as failing and most streams as `SOURCE_UNAVAILABLE`. The third spool and four streams read the same backlog through cursors of their own.
- **Cause.** Only a new sentinel event cleared the last failure, and after an outage the first one follows the whole backlog. A reader with that failure is not live, so others replace it.
- **Fix.** A reader's failure ends when its cursor passes the furthest earlier one. A stream that has received events for `stall_timeout` since its last failure reports `BARRIER_TIMEOUT`, whose remedy names the backlog.
- **Test.** `IngestLivenessTest.reportsNoEarlierFailureWhileReadingBacklogOfOutage` failed without the fix.
- **Cost.** None. A stream can still open its own cursor in the moment before a reader has reconnected.
