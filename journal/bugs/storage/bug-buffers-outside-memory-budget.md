# Feed windows and lookup pages in transit are outside the memory budget

**This bug is open.**

- **Found by** a model, by reading.
- **Symptom.** A gateway that falls behind can hold 16 MiB for each stream, and 1 MiB for each batch of lookups that it is reading, whatever its heap.
- **Cause.** `FeedProtocol.WINDOW_BYTES` and `LookupRows.PAGE_BYTES` are constants, and nothing reserves them.
- **Why it is not fixed.** The sender applies the window, so the gateway's own limit needs a new version of the request that opens a feed. Reads of lookups would have to queue for a reservation,
  where those of a stream whose storage hangs would delay every other rule set.
- **Tests.** `BucketSubscriptionTest.limitsUnconsumedBytesOfTwelveStreamsToFeedBudgetOfSmallHeap` and `LookupBudgetTest.limitsPagesInTransitToBudget` are expected to fail.
