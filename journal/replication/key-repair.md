# Repairing one key instead of scanning its collection

**Problem.** The stream had one remedy for a doubtful document: stop publishing, and scan its collection. That takes up to an hour at 2 TB, and each further cause restarted it.
An application that repeats [certain writes on a sharded MongoDB](../bugs/source/bug-marks-restart-scan.md) therefore got no confirmation until it stopped.

| Option | Result |
|---|---|
| A snapshot whose ranges are the marked keys | Not built. Each repair would end the feeds with a gap, so that every gateway reloads its buckets, and would discard all waiting requests. A checkpoint needs an instant without a pending key, so marks that overlap in time still stop all checkpoints |
| Stay `streaming`, and propose no checkpoint while a key is suspect | Not built. It avoids the gap, but needs the same instant |
| The cursor reads the document from a snapshot at the event's time | Not built. Equal cluster times and transactions make that snapshot differ from the event's position, and it covers neither post-images nor the scrubber |
| The shard key as part of a document's identity | Not built. It changes every stored key and subkey, and covers only sharded sources |
| **Apply the likely outcome, keep proposing, and publish a proposal once a read has confirmed its rows** | Chosen. `CheckpointGate` already held proposals for catalog checks, and `ChunkScan`'s argument is per key |

**The format of a mark** is a discontinuity whose reason ends with the key. Spools, positions and earlier releases treat it as before, so the cursor needs no feature level. Only the logged suspect keys need level 7.
A marked insert is followed by its post-image as a further event. So a stream that replays such an interval from the spool of an earlier release finds another digest, as it does if two cursors mark differently.

**What the simulations found in the first version.**

- Channels were assigned in turn, so the shards of a stream shared no read. Eight shards on a rate-limited worker needed 48 s to recover. The channel is now a hash of the key.
- A new leader assumes silent changes until its first poll, and then left a key in a pending range to the snapshot's scan. If it had inherited that key as suspect, the scan skipped it, and a read from before the mark verified it.

**What others found.**

- An independent model tester marked 9,000 documents of 20,000 at once. The next confirmation took 35 to 80 s, against 2 s for the scan, because the limit was 10,000 keys. It is now 1,000.
  A limit from the collection's size would be better, but a stream keeps no such count. Reading the keys in batches was not built. `KeyRepairTest.rescansCollectionOfBulkUpdateInsteadOfReadingEachKey` failed with the old limit.
- An independent model reviewer found that a new leader rescanned the collection for a moved `_id`, again because it assumes silent changes. It now merges no repair before its first poll.
  `RandomSimulationTest.keepsPromisesWhileKeysAreRepaired` now forbids a re-snapshot on a source that reports all changes, and failed without the fix. A directed scenario passed without it, and was dropped.

**Not done.** After the scrubber's find on DocumentDB, the collection is not verified in the background, because checkpoints there wait for any scan. A second difference is found when the scrubber reaches it.

**What remains.** Checkpoints stop while one key is marked faster than it is read, or while wrong guesses overlap, as with constant updates of a collection that has no post-images.
Two documents with one `_id` still stall the stream until one is deleted. A mark in a collection that only staged rules read restarts their scan.
