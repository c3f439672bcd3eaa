# Queries of a scan

## Filters without negations

A filter must match every document that the rules select. It used to exclude what could not match, such as `{$not: {$gte: 5}}` for `v < 5`. DocumentDB serves that
from an index and omits NaN, which the rules select. Adding NaN alone would have left every other negation to the engine's index bounds, so filters now list
what can match. The engine was not run again: its source at 27aedcc60 gives `$eq` the same value as both bounds, and knows every `$type` name that we send.

Equality on text used to add `{$not: {$type: "string"}}`, for the ObjectIds, UUIDs and decimals that the rules turn into text. No index could then deliver key order.
It now lists those values in one `$in`. A page of 10 matches among 5,000 documents examined 908 documents before, and examines under 20 now.

## Text keys under a default collation

The `_id` index has the collation's order, and snapshots need the binary order of `DocumentKey`. Refusing such a collection at its deployment would not help one that is
empty then. Ordering keys by the collation would need the server's version of ICU on every node. So the scan asks for the `simple` collation, but only for pages that involve text.
That costs a full read for each page, unless an index that starts with `_id` has that collation.

## Splitting without a sample

Any bounds give a correct scan. Falling back to one range at once would scan a large collection on one channel, and walking the index with `skip` reads every key.
Interpolating between the extreme keys takes two queries, and is as even as the keys are.

## Clustered collections on MongoDB 8

We expected a fault of the zero ObjectId. In fact 8.0.23 treats the end of a type's range as inclusive, so `{_id: {$gte: ""}}` also returns the key `{}`.
The scan drops a last result of the next type.
