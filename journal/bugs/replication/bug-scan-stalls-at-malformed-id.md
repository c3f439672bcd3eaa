# One `_id` with a repeated field name stalled a snapshot

Found by an independent model tester.

**Symptom.** A page of a scan ended at `_id: {part: 1, part: 2}`. The stream stalled with `COLLECTION_UNSUPPORTED`, so no user got a checkpoint.

**Cause.** The next page's bound was a `BsonValue` of the driver, which holds neither a repeated name nor invalid UTF-8.

**Fix.** `RawBson.encodeKeys` writes the bounds as raw BSON from the key's bytes. JavaScript code, DBPointers and regular expressions still pass through a
`BsonValue`, so such a defect inside one of them is still refused.

**Test.** `CollectionScanIT.endsPagesAtIdsWithInvalidUtf8OrRepeatedFieldNames`.

**Cost.** None.
