# A user whose lookups kept gaining rows completed no checkpoint

- **Found by** an independent model tester, with the Node SDK and two nested subqueries.
- **Symptom.** A dispatcher who got 40 new orders a second applied nothing until the inserts stopped.
- **Cause.** A session dropped its `CheckpointTransfer` whenever a bucket had to be loaded, and then started at the newest head, which needed another one.
- **Fix.** The transfer keeps its checkpoint while buckets load, and while it then waits for a turn to resolve. It moves to the head only if
  the head needs the same buckets. A waiting transfer stays subject to the user's limit on work.
- **Test.** `SessionTest.completesCheckpointWhoseBucketsHaveLoadedAlthoughALaterOneAddsABucket` failed without the fix.
- **Cost.** One more storage read if a new bucket changed between the kept checkpoint and its subscription. A session waits for a bucket whose partition
  is unavailable even if a later checkpoint no longer gives it that bucket.
