# A partial checkpoint left an older version of a row on a client for good

Found by an independent model tester.

**Symptom.** The rules had `part_number AS id`, and two sites stocked the part. A client that showed the newer price subscribed to the other site at a higher priority, and kept that
site's older price after the whole checkpoint. A new client with the same buckets showed the newer one.

**Cause.** A partial checkpoint is withheld between priorities whose buckets can hold different versions of one row. `Plan` assumed that one collection and one list of columns give
one version. That holds only if no two documents have the same `id`.

**Fix.** A pair of queries, or a query with itself, also depends on order unless `id` is always `_id`. `_id AS id, *` does not qualify, because `*` then supplies any field `id`.
The refusal of stream shards keeps the narrower test: it runs at every deployment, and would otherwise refuse a revocation in an existing rule set.

**Test.** `BucketResolverTest`. Four of its six cases failed without the fix.

**Cost.** A client that has such a table at two priorities gets no partial checkpoint between them.

**Keys of two types.** The keys `1` and `"1"` give one ID even with `_id AS id`, so no test of the rules is enough. Counting every table as order-dependent would end partial checkpoints
between any two priorities of one table. The gateway instead checks the data. The wrong version stays only if a partial checkpoint publishes a PUT
that is older than an operation which the client already has in a bucket of that table and of a lower priority. Before such a PUT, the client gets the marker of unknown rules, and then no partial checkpoint until a whole one.
That is the cost, for a client that gains an urgent bucket with old rows of such a table. `PartialRowOrderTest` covers it. A bucket whose priority rises during its first download is checked only from then on.

**What remains.** The marker is removed once the whole checkpoint is sent. An independent model tester showed that an SDK with an unconfirmed edit skips that checkpoint, and that the next partial one
then publishes the older row. Counting every table as order-dependent would close that too, so `pairsQueryWithItselfIfKeysOfTwoTypesHaveOneRowId` is still expected to fail.
