# Reading a stream that has several shards

## Problem

A stream with K shards has K logs, and a client's buckets lie in several of them. The gateway must show one state of the source,
answer no request early and never lower a checkpoint, although each shard skips checkpoints, scans and fails on its own.

## Which checkpoint

The minimum of the heads shows half a transaction when a shard has skipped that ID. Equal IDs do not suffice either: after a restore
of the source two shards can reach one counter in different histories, and shards change their rules at different events. So each shard
logs a record (ID, nonce, revision), and `CommonCheckpoint` intersects them.

Paging backwards from each head would read hours of records for every connect while one shard scans. The second page therefore starts
at the lowest of the shards' newest records: with a lag of 100,000 records, a read takes two pages per shard (`CommonCheckpointTest`).

## How the gateway merges the feeds

| Option | Result |
|---|---|
| Queue each shard's entries and acknowledgements until the common checkpoint reaches them. After a gap or 64 MiB, discard entries and reload every bucket later | Planned, not built. A new subscription would wait behind a stalled shard until the queue overflowed, and one shard's gap would reload the buckets of all |
| Pass operations and acknowledgements on at once, and hold back only records and requests | Chosen |

The second option needs no new buffer for operations. `BucketState` already answers for a checkpoint below the operations that it holds, `OperationRetention`
bounds them, and `CheckpointTransfer` reads storage at its checkpoint for whatever memory lacks. Its cost: a bucket that is loaded while its shard is ahead, and
has changed in that interval, needs a second summary read.

Two consequences:

- A gap reloads a shard's buckets from its current log. The gateway cannot tell from the head whether that log has lost the served checkpoint, so every
  gap suspends the view until a record or a head read from after it confirms a checkpoint. That is one round trip.
- A gap skips records and requests. The merger reads the head whenever the lowest shard advances within the skipped range. It reports a second gap once the
  common checkpoint covers that range, because another gateway can have answered a skipped request for a client of this one.

## Proof that every shard has answered

The plan had the shards other than shard 0 send only each bump's first request. That is unsound: a shard can answer a repeated request and discard a new one of the same
bump, and the new one would be answered early. Such a shard now logs one marker if it answers the whole bump, and otherwise lists what it answers.
The marker names no user, so it is sent without pacing, and only shard 0 needs a gateway's user keys.
