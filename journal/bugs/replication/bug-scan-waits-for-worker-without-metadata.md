# A scan waited for a worker without metadata

Found by an independent model tester.

**Symptom.** One node could open no connections but still answered. A change of rules in place then confirmed nothing until the partition ended.

**Cause.** The worker blocked for 10 s, twice, on a read of the metadata, and the leader avoided it only after its own timeout. Meanwhile the
stream's leadership was handed back to that node again and again, and each attempt restarted that timeout.

**Fix.** The worker refreshes its metadata before it queues the request, and refuses it after 500 ms. A follower that cannot call the leader no
longer counts as stable, so it receives no planned transfer.

**Tests.** `ScanServiceTest` and `FollowerHealthTest`. The reproduction on real processes passes, with a change that takes 1 s.

**Cost.** A worker whose read of the metadata is slow is avoided for 3 s.
