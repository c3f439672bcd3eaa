# A client on a slow link completed no checkpoint while its rows changed faster than the link

- **Found by** two independent model testers.
- **Symptom.** A catalog of 2.5 MB on 800 kbit/s, rewritten at 1.2 Mbit/s, had no whole checkpoint after 150 s and 15 MB, and the client's edit was never confirmed.
- **Cause.** Nothing kept the checkpoint of a download readable. After `compaction_delay` its next page failed, and the session continued at the newest checkpoint, which had as much to send.
- **Fix.** After such a restart the gateway [leases the read point](../../storage/read-leases.md) in the remaining buckets, until the session has caught up.
- **Tests.** `PartialCheckpointTest.completesWholeCheckpointIfDownloadOutlastsCompactionDelay` was expected to fail before. `ReadLeasesTest` covers the compactor and the bound, and
  `StorageClusterTest.keepsLeasedBucketReadableOnEveryReplica` the calls.
- **Cost.** Replaced rows of leased buckets stay on disk longer, within a quarter of the spare space. Each leasing client causes one small call to each replica every 10 s.
- **What remains.** A lease belongs to a connection. A download that outlasts every connection, for example because tokens are short, still restarts at the newest checkpoint each time.
