# A check after every bump

**Problem.** On DocumentDB, [checkpoints showed dropped rows beside later writes](../bugs/source/bug-checkpoint-shows-dropped-rows.md). Only a read after a bump can vouch for its checkpoint.

**Decision.** A stream publishes the sentinel events that a later round, or its own catalog check, has covered. No stored or wire format changes.

| Question | Chosen | Rejected |
|---|---|---|
| Which event does a check publish? | Every queued one through the counter that it covers | The latest, as the gate did above a fence: it follows the check's reads. Only the checked one: two stream shards check at different events and would share none |
| Does the stream stop meanwhile? | No. Later operations have higher IDs and stay unpublished | Holding the batch. The check needs those events to see a key inserted again |
| Which expectation? | The one at the time of the check, with events as proof for deleted keys | The one at the bump. In a queue whose documents live for less than the lag, none of its keys exists any more |
| What starts a check? | A need for a checkpoint, and one keepalive a second | Every sentinel event. Each check causes one, so an idle stream would bump forever |
| And with stream shards? | Every candidate. A check's barrier has eight bits of its nonce set and is no candidate | A new kind of stamp, which needs a feature level. A shard of release 0.6 sets those bits in one barrier of 256, whose checkpoint then becomes common one candidate later |
| A write to a collection that awaits its scan | An update or delete makes the stream skip the earlier events | Also an insert. A series of new collections would stop all checkpoints. An insert hides a version only after a removal without events, which no read shows without the insert either |
| A full queue | A new event replaces the newest | Dropping the oldest, which are the only ones that the running check covers |

The stored counter of a required check is gone, because every checkpoint now requires one. The nonce's completion bit is still sent, for shards of release 0.6.

**Cost.** MongoDB has no further read or bump. On DocumentDB:

- A confirmation takes a second round, bump and delivery.
- Each stream asks for a round for every checkpoint with data, and once a second when idle. An idle stream causes three bumps a second instead of two.
- All checkpoints wait for the scan of a new collection, and not only the answers. New collections that overlap in time, and each get updates before their scans end, stop them for as long as that lasts.
- A change of rules in place no longer answers the requests of its last bump before its scan.

**Open: a series of new collections with updates.** An independent model tester created four a second under a wildcard, and saw no checkpoint for up to 65 s, in one run without a condition in status.
Release 0.6 paused for at most 0.8 s. `CheckedCheckpointTest.publishesDuringSeriesOfNewCollectionsWithUpdates` is the expected failure. It passes if the updates go to a scanned collection.
With further inserts in their place it fails too, for a cause that was not examined. The tester saw gaps of 5.6 s with inserts. These options were compared by reading:

| Option | Why it was not built |
|---|---|
| Exempt a document whose insert the stream has applied | It weakens P2. After the insert, a rename can replace the collection by one with another version of that key. A bump and the update follow. No identity was recorded, and the scan skips the updated key, so nothing shows that the bump's checkpoint has the wrong version |
| Exempt it only if the insert follows the listing of the collection | A check would then notice that rename. But these documents are inserted before any listing, because the insert creates the collection |
| Publish after a timeout | It publishes the same unverified checkpoints, only later |

**Since then,** [the writer adds the round itself](follow-up-rounds.md), which removes the second delivery and the round before the bump. `TruncationDetector` now finds only removals that spare the reference key.
