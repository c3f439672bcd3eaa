# On DocumentDB, a deeply nested `_id` stalled the cursor

- **Found by** an independent model tester, on the simulator.
- **Symptom.** A short-lived unreplicated collection had an `_id` of 197 levels, and the stream stalled with `SOURCE_UNAVAILABLE`. 90 levels passed.
- **Cause.** The rename detection searches the replicated collections for that key, and its query exceeded the source's limit on nesting.
- **Fix.** `CollectionScanner` queries a key of more than 180 levels as a range, whose bounds have `MinKey` and `MaxKey` in place of the deeper levels, and compares the results
  with the whole key. Probes and catalog checks use the same query. Skipping such keys would have lost their writes under a temporary name.
- **Tests.** `SourceAdapterIT.reportsInsertOfDeeplyNestedKeyUnderTemporaryName` and `findsMissingKeysThatAreTooDeeplyNestedForQuery`.
- **Cost.** The query also returns the other keys of that range.
