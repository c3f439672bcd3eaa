# Open: on DocumentDB, a rename and an update hide a `$out` from an answer

- **Found by** an independent model tester, in 3 of 72 rounds on the simulator.
- **Symptom.** `$out` removed rows and a client requested a checkpoint. About 450 ms later, another collection was renamed over the first and updated. The answer kept a removed row for over a second.
- **Cause.** The check missed the reference key, and its listing preceded the rename. The update of that key in the new collection then counted as proof that the key had still existed.
- **Fix.** None has been tried. A check whose missing key only an event excuses needs a listing after that event. Repeating the whole check might never end for a queue, which loses each reference key.
- **Test.** `UnreportedChangeTest.answersAfterOutThatIsFollowedByRenameAndUpdate` is expected to fail.
