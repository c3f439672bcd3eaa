# A repeated or omitted event left an old version

Found by an independent model tester, with a proxy that rewrote MongoDB's replies. No real source is known to do either.

**Symptom.** An open cursor delivered the versions 1, 2 and 1 of a document, or only version 1. The edit was confirmed with version 1, which stayed.

**Cause.** Only sentinel events were checked against their predecessors.

**Fix of the repeat.** `RepeatDetector` keeps the hashes of a cursor's last 4,096 raw events, tokens included. A repeat fails the cursor, which is then
reopened and verified. Comparing tokens would need no window, but DocumentDB's have no order, and a wrong assumption about MongoDB's would stop or drop valid events.

**The omission is not fixed.** Take two executions. In the first, the application writes version 1, and the service bumps the sentinel. In the second, it also
writes version 2 before the bump, and the cursor omits that event. Both deliver the same bytes, and neither the event of version 1 nor that of the bump counts
the writes between them. Any document can be the omitted one, so only a scan of all collections before each answer would distinguish them. That is assumption A4.

**Tests.** `RepeatDetectorTest`. `UndetectableViolationTest.answersWithoutOmittedEventAndReportsNothing` tests the limit.

**Cost.** One hash of each event, and about 300 kB for each cursor.
