# One stalled rule set blocked the repair of the sentinel

- **Found by** an independent model tester.
- **Symptom.** A name in one rule set had become a view. After a deletion of the sentinel, no rule set confirmed edits.
- **Cause.** `EmptySourceCheck` used the streams' listing, which fails on a view or a shard key, and the repair waits for that check.
- **Fix.** It uses `Source.listCollectionNames`, which omits views and refuses no collection. Skipping the stalled stream was rejected, because it would then re-snapshot unchecked.
- **Tests.** `EmptySourceCheckTest.countsDocumentsOfStreamWhoseRulesNameView` failed without the fix. `CollectionScanIT.listsCollectionNamesAlthoughFilterNamesView` covers the listing.
- **Cost.** A replicated collection that a view has replaced counts as dropped, so it can cause `SOURCE_EMPTY`.
