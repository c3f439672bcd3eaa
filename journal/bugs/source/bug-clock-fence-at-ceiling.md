# A restart of all nodes could re-snapshot every stream

Found by an independent model tester, with random faults. No release had it.

**Symptom.** `SENTINEL_DAMAGED` for a counter one above the epoch's ceiling.

**Cause.** Two streams moved the counter to the clock one second apart. The second target was exactly the ceiling of the first, so nothing was reserved above it.
A second writer, which did not know the new offset yet, then bumped past the ceiling.

**Fix.** Every move to the clock reserves 32,768 counters above its target, as other fences do.

**Test.** `SentinelUpdaterTest.reservesCountersAboveClockFenceJustBelowCeiling`.

**Cost.** None.
