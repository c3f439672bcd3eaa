# A snapshot omitted documents of a clustered collection with a collation

- **Found by** an independent model tester.
- **Symptom.** With compound `_id` values that contain text, a first snapshot delivered 500 of 1,000 documents, and status showed no problem.
- **Cause.** The scan asked for `sort: {_id: 1}` with the simple collation. On a clustered collection MongoDB drops that sort if the lower bound has no text,
  and returns the default collation's order. The scan then took every key below the page's last one as read.
- **Fix.** Such pages sort on `{_id: 1, _unused: 1}`, which the clustered order cannot serve. The index that `doctor` recommends still does.
- **Test.** `CollectionScanIT.scansCompoundKeysOfClusteredCollatedCollectionInBinaryOrder`; three of its four cases failed before the fix.
- **Cost.** Without that index, these pages sort like all other pages with text keys. Omitted rows return only with `stream resnapshot`.
