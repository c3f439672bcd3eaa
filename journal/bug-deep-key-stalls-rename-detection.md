# Open: on DocumentDB, a deeply nested `_id` stalls the cursor

- **Found by** an independent model tester, on the simulator.
- **Symptom.** A short-lived unreplicated collection had an `_id` of 197 levels, and the stream stalled with `SOURCE_UNAVAILABLE`. 90 levels passed.
- **Cause.** The rename detection searches the replicated collections for that key, and its query exceeds the source's limit on nesting.
- **Fix.** None was attempted.
