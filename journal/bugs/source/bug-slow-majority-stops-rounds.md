# A source shard whose majority writes took over 750 ms stopped all confirmations

- **Found by** an independent model tester.
- **Symptom.** With 2 s of replication lag on a source shard, nothing was confirmed. A replica set with that lag was only late.
- **Cause.** A round's `wtimeout` was fixed, and no bump is written without a successful round. A slow bump also got no listing, because it was never acknowledged.
- **Fix.** The periodic probe measures a round. After it has named a source shard, the next probe waits 22.5 s for the majority. Rounds, bumps, listings and the cursors' reads of the list take three times the shorter of the last two successful probes, rounded up to 1, 4, 16 or 64 s.
- **Rejected.** A timeout that grows after each failure would also grow during an outage, and then delay the recovery.
- **Test.** `ShardedSourceIT.deliversBumpsWhileMajorityWritesOutlastOperationTimeout` failed without the fix.
- **Cost.** When a lag begins, confirmations wait for up to four probes, or 12 s. `doctor` needs 22.5 s to name a source shard without a majority.
