# One user's lookups filled a node's bucket budget

- **Found by** an independent model tester.
- **Symptom.** One user opened 263 connections with a lookup of 400 rows each, and 188 of 200 other users got 429.
- **Cause.** The rows of lookups counted for the node, but not for a user.
- **Fix.** After each resolution, a user's distinct lookups count against `max_buckets_per_user`.
- **Tests.** `UserLookupLimitTest` failed without the fix.
- **Cost.** A user whose lookups exceed that limit, about 50 MB by default, gets 429.
- **What remains.** A lookup is read before it counts for its user. Small lookups of many users can still use the quarter of the budget that is reserved for small connections.
