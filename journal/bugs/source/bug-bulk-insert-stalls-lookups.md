# A bulk insert into a sharded collection stopped confirmations for minutes

- **Found by** an independent model tester.
- **Symptom.** After 500,000 small inserts, a confirmation took 114 to over 150 s, against 13 s with the shard key `_id`.
- **Cause.** Each batch's lookup of duplicate IDs reads a snapshot from before the batch. It took over a second for a few hundred IDs, because the index scan steps over all later inserts: with 200,000 of them, even one ID took a second. That exceeded the cursor's timeout, so the cursor reopened and repeated it.
- **Fix.** `LookupQueue` runs the lookup on another thread, with its own growing timeout, and repeats it there. The cursor reads ahead meanwhile, and up to 8 MiB of events share the next lookup. On MongoDB 8 it scans downwards, which took 5 ms instead of 900; on 7.0 that took 1.7 times as long.
- **Rejected.** A snapshot at the batch's last time still precedes the rest of the backlog. A read at the present [hides duplicates](../../source/sharded-mongodb.md#faults-of-a-lookup-at-the-present).
- **Test.** `ShardedEventReaderTest` failed without each of the retry, the reads during a lookup, and the report of an advance. On a machine with a load average of over 100, the tester's script confirmed after 15 s on 8.0, and after 55 and 49 s on 7.0, where the control took 14 s. It allows 45 s, so **it still fails on 7.0**. One run with 16 MiB took 75 s, under more load.
- **Cost.** Up to 16 MiB more for each cursor, and a change of threads for each batch.
- **Limit.** On 7.0, or with falling IDs, the total is still quadratic in the backlog, with a lookup for about 20,000 events instead of a few hundred.
