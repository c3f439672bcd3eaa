# On DocumentDB, a rename and an update hid a `$out` from an answer

- **Found by** an independent model tester, in 3 of 72 rounds on the simulator.
- **Symptom.** `$out` removed rows and a client requested a checkpoint. About 450 ms later, another collection was renamed over the first and updated. The answer kept a removed row for over a second.
- **Cause.** The check missed the reference key, and its listing preceded the rename. The update of that key in the new collection then counted as proof that the key had still existed.
- **Fix.** The listing follows the key queries. That alone is not enough, because the rename and the update can also follow the listing. So an event proves a key only for a check whose
  listing follows that event. Repeating the whole check might never end for a queue, which loses each reference key, so the stream keeps the proof for each collection and the next check needs only its listing.
- **Tests.** `UnreportedChangeTest.answersAfterOutThatIsFollowedByRenameAndUpdate`, `RoundTest.answersAfterOutAndRenameBeforeRead` and `RandomSimulationTest.keepsPromisesWhileRenamesFollowOut`.
- **Cost.** A request whose check misses a deleted key waits for a second check. [Rounds](../../source/rounds.md) make checks rare.
