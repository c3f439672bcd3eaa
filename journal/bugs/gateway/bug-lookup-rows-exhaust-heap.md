# The rows of lookups were outside every memory limit

Found by an independent model tester.

**Symptom.** With a lookup of 2,000 rows for each user, a node with a heap of 256 MB exited with `OutOfMemoryError` at 480 connections, far below `max_buckets`.

**Cause.** A gateway keeps every row of a subscribed lookup, and counted the lookup as 1 KiB.

**Fix.** `LookupRows` reserves its size in `BucketBudget` as it is read and as it grows, once for all subscribers. A lookup that does not fit drops its rows for good,
and its sessions get 429. The last operation of such a read is incomplete, so it never shows that an earlier resolution is still valid. Waiting transfers share
one copy of each version of a lookup, and release it once they have resolved.

**Tests.** `LookupBudgetTest`.

**Cost.** A node whose lookups do not fit now refuses connections that it used to accept. The pages in transit, 1 MiB for each batch of lookups, and the shared copies
are not reserved.
