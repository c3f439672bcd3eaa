# One timer for the reload wait

**Problem.** [The first design](reload-wait.md) guessed from rates, restored keys and counts whether a collection was being loaded. Independent model testers found [eight ways](../bugs/replication/bug-reload-wait-guesses-wrong.md) in which it guessed wrong.
No classifier can be right, because the events of a restore equal those of an application.

**Decision.** The wait has only bounds: 3 s without a drop or an insert, 30 s without 1,000 inserts a second, and `max_reload_wait`. It uses only events that every stream shard receives. The options were compared by reading, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| The bound | 30 s of slow time | A flat 30 s, which publishes every large restore in parts |
| Which 30 s? | Any. Time with a fast load does not count | The first. The wait would end at the first dip after them, such as the small collections at the end of a restore |
| A drop during the scan that follows a wait | It waits again, on the same timer | No wait until a checkpoint, which would publish the next collection of a restore half loaded |
| When is the timer reset? | After 1.5 s of checkpoints, which with shards must be retained | At the shard's own next checkpoint. Shards then wait in turn forever, and a repeated request can miss the gap |
| How is a drop known? | By its event, or else by a listing without its identity | Only by listings, which miss `--preserveUUID` and short-lived collections. By counts, which include open transactions |
| The event's kind | A fixed part of its reason, which release 0.6 writes too | A new field in the spools' format, which would not work until the feature level rises |
| Other identities after a lost position | They wait, but get no extension | The extension. A busy application on a moved source would stop all confirmations for six hours |
| A collection that only staged rules read | The staged scan's completion waits, on a timer of its own | No wait, which was built first and [lost the rows of a moved table](../bugs/rules/bug-staged-switch-publishes-partial-reload.md) |

`CollectionReload`, `InsertRates` and the shards' exchange of load scores are deleted. The stored formats are unchanged.

**Cost.**

- A plain drop under continuing inserts delays confirmations for 30 s instead of 3 s, and for `max_reload_wait` if the collection gets 1,000 inserts a second. So do the application's inserts right after a reload.
- A load that is slow for over 30 s is published in parts, unless the stream is paused.
- On DocumentDB, a rename over a collection waits as a drop does.
- A staged deployment can switch while an added collection is half loaded, if the drop preceded the staging or the wait has reached a bound. For a lookup collection, only the checks for lost rows catch that.
