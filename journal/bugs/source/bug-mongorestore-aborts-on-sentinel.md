# On MongoDB 6.0, the service made `mongorestore --drop` abort

- **Found by** an independent model tester.
- **Symptom.** With `_sentinel_sync` in the dump, 4 of 16 restores failed with `NamespaceExists`, and left 1,000 of 20,000 documents of the application's collection.
- **Cause.** After the tool's drop, the sentinel writer created the collection before the tool did. Only from 7.0 on does MongoDB accept a `create` for an existing collection with the same options.
- **Fix.** On 6.0, a node that finds the collection absent polls for 2 s before it creates it. Nothing at the source shows a running tool, so no invariant can replace that time.
- **Tests.** `SentinelCollectionIT.leavesCreationOfCollectionToRestore` covers only the wait, because the tests have no MongoDB 6.0. On a real 6.0, the tester's script completed 12 of 12 restores.
- **Cost.** On 6.0, a first start and the repair of a dropped sentinel take 2 s longer.
- **Left.** A marker's upsert that is already on its way at the drop also creates the collection. Markers are written only after a reconnection or a failed bump.
