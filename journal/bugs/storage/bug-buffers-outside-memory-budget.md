# Feed windows and lookup pages in transit were outside the memory budget

- **Found by** a model, by reading.
- **Symptom.** A gateway that fell behind could hold 16 MiB for each stream shard, whatever its heap. It could also request 1 MiB for each batch of lookups that it was reading.
- **Cause.** `FeedProtocol.WINDOW_BYTES` and `LookupRows.PAGE_BYTES` are constants, and nothing reserved them.
- **Fix of the windows.** A gateway divides 1/32 of its heap among the stream shards, with at least 256 KiB for each. It reports that much less as consumed than a full window needs, so members
  of every release keep to the smaller window. An earlier guess was that this needs a new version of the request. A member of 0.6 or earlier applies it from the first update on.
- **Cost.** On a small heap with many shards, a gateway sends updates more often, and a member reads its log sooner for one that is behind. A window can still be exceeded by one read of the log.
- **Rejected for the lookups.** Two designs were rejected by reasoning. If reads queue for 1 MiB each, a node has only dozens in flight during a wave of connects, and those of a stream whose
  storage hangs delay every other rule set. If pages shrink with the free memory, each lookup needs more reads exactly when storage is slow, which sustains an overload.
- **Fix of the lookups.** The first read asks for 4 KiB for each lookup, and each further one for four times as much, up to 1 MiB. So the bytes in transit are proportional to what subscribers and earlier
  pages have reserved, no read waits, and the number of reads does not depend on the load. A large lookup that is read alone costs up to four more reads.
- **Open.** Every shard can exceed its window by one row at the same time. A bound needs a new message, with which a member asks the gateway for room before it sends a large row. That was not built.
  `BucketSubscriptionTest.sendsNoLargeRowIntoWindowOfOneShardOfMany` is expected to fail.
- **Tests.** `BucketSubscriptionTest.limitsUnconsumedBytesOfTwelveStreamsToFeedBudgetOfSmallHeap` and `FeedTest.deliversMoreThanTheWindowOfGateway`.
  `LookupBudgetTest.limitsPagesInTransitToBudget` was expected to fail before.
