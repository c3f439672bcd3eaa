# Frozen connections stalled streams long after the fault

Found by an independent model tester.

**Symptom.** After the simulator had frozen connections repeatedly, streams stayed stalled although new connections worked.

**Cause**, by reading: two attempts to repeat the stall on real processes did not show it. Every timeout after the first multiplied the read timeout by four, also that of a command which had run at the same time. A few frozen sockets
therefore raised it to 256 s within seconds, and the next frozen command waited that long. A successful listing did not reset it, because listings
shared their level with the faster reads of the sentinel.

**Fix.** Only a command that began after the previous timeout raises the level. Listings, checks and reads of the sentinel each have a level of their own,
which one fast success resets.

**Tests.** `TimeoutLevelTest.growsOnceForConcurrentTimeouts` and `resetsAtSuccessOfOnlyQueryUnlessItWasSlow`.

**Cost.** None. If every retry freezes while heartbeats pass, the last one can still outlast the fault by about three times the fault's duration, because it
cannot be told from a slow reply.

**A second fault.** The catalog checks of all streams on a node shared one level, so each fast check of one stream reset the level that another's slow check needed. An independent model tester
delayed one stream's `distinct` by 1.5 s on the simulator while the other stream confirmed edits. The first stalled with `SOURCE_TIMEOUT` for the 70 s observed, in three of three runs.
Each stream's filter now has a level of its own, and `SlowCatalogCheckIT` passes.
