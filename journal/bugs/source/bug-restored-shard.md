# The restore of a source shard without the sentinel goes unnoticed (open)

- **Found by** a review by a model.
- **Symptom.** A cursor resumes at a sentinel event although another source shard has lost earlier writes, so clients keep rows that the source lacks until the scrubber reaches them.
- **Cause.** Only the sentinel's source shard holds a record of the service's progress. The no-ops of rounds are in every oplog, but no read through mongos returns them.
- **Test.** `RestoredDataIT.reportsRestoreOfShardWithoutSentinel` is expected to fail.
- **Remedy.** Run `stream resnapshot` after the restore.

We tried the commands of two designs on 7.0 and 8.0, and built neither.

| Design | Result |
|---|---|
| A counter document on each source shard, which each round raises and compares | It would be exact. The documented role may not run `shardCollection` or `moveChunk`, or read `config.chunks`, so the service can neither place the documents nor see where they are. It needs those privileges, and a placement after each `addShard` |
| Resume once at an earlier write's token | MongoDB refuses the token of a lost write with code 280, and accepts one of another source shard. No event names its source shard, so the service cannot keep one token for each. A sample of tokens would miss a source shard with few writes |
