# A mistyped change in place passed its checks during a reload

- **Found by** an independent model tester.
- **Symptom.** Rules with a misspelled filter were deployed while the stream waited for the reload of their collection. They were not held, and emptied every tablet.
- **Cause.** The checks evaluate both versions on the source. Clients still had all rows, but the source had none to compare.
- **Fix.** While a reload is pending, the planner waits for up to 15 s, and then holds a change in place that scans a collection.
- **Rejected by reading.** Holding at once would hold every deployment within 3 s of a plain drop.
- **Tests.** `ReloadIT.holdsAChangeInPlaceDuringLoad`.
- **Cost.** The status does not name the dropped collections in a field, so a change of another collection is held too.
- **Limits.** If the load starts over 3 s after the drop, the empty collection is published, and rules for an empty collection lose no rows.
