# A drop can be the start of a reload

This is the design of release 0.6. [One timer](reload-timer.md) has replaced its rules.

**Problem.** A model tester ran `mongorestore --drop` of four collections, and a client fell from 100 rows to 4. Each checkpoint was a real state of the source, because the tool drops the
sentinel last, and until then its events equal those of an application that reloads a collection. A nightly import does the same to clients, and they then download every row again.

**Decision.** The stream postpones the scan of a dropped collection while its insert events show a load, and skips those events. [Snapshots](../../docs/source.md#reloads) has the rules.

## Options

Only the chosen option was built. The others were rejected from reading the code.

| Option | Why not |
|---|---|
| Hold every drop until an operator confirms | A nightly reload would stop all confirmations every night |
| Compare the source's count with the stream's rows, as the check for an emptied database does | Rules that select 1% of a collection pass that comparison after 1% of the load |
| Sample the source's count | The rate before the drop would cost a command for each collection and second, an exact count of 100 million documents takes longer than a window, and DocumentDB's estimate comes from statistics. Every insert already reaches the stream, also one that the rules exclude |
| Postpone only the checkpoint, and apply the load's events | Every insert is a PUT, so clients would download the whole collection again |
| Mark drops in the change events | It changes the spools' format and does nothing for DocumentDB. The poll that follows any rescan shows a drop on both sources |

## Thresholds

| Value | Reason |
|---|---|
| A window of 3 s | In three runs of `mongorestore --drop` (four collections of 250,000 documents, MongoDB 7.0, a load average of 43 on 32 cores), the first insert followed the drop by at most 32, 56 and 58 ms, and the longest pauses were 191, 67 and 65 ms. The window leaves room for a slower tool or disk. It is also what a plain drop costs |
| Four times the usual rate, and 8 inserts a second | A sample is valid at some time between the request of its barrier and its arrival, so a lagging cursor can overstate a rate threefold. Those restores ran at 33,000 to 55,000 documents a second for each collection, and one with `--batchSize=5` at 1,100 |
| Three drops of one collection, 10 s without a load, 6 h in all | Chosen, not measured. They only bound the wait. 6 h covers 650 million documents at 30,000 a second |
| The guard for an emptied database assumes at most 1,000 inserts a second | It counted growth below 0.1% a second as stopped, which is 100,000 documents a second for 100 million |

## What went wrong

- **A rate alone is not enough.** If the application was idle before the drop and resumes right after the load, it looks like a load forever. So the wait also ends once every indexed key has been inserted again, or twice as many
  documents with new keys. If the collection was being loaded just before the drop, the reload is no faster than usual, so inserts of indexed keys count whatever the earlier rate was.
- **"Every key" was too strict.** A model tester found that on DocumentDB the reload's first insert, which starts the wait, was not counted, so the wait outlasted a complete reload while the application inserted.
  That insert now counts, and the count is logged with each entry. A dump that lacks the latest documents had the same effect, so 90% suffice once no key has returned for as long as the others took.
- **Quick reloads counted as none.** The same tester reloaded 30 small collections in turn. Each load ended before its first sample, so the limit of 10 s ended the wait, and a later large reload was published half done.
  A restored key, and the inserts before the first sample, now count as a load for that limit.
- **An import can drop everything first.** A collection whose turn had not come was scanned as empty after 3 s. It now waits for as long as another dropped collection is being loaded.
- **A retried reload was miscounted.** A poll that showed a second drop discarded the retry's first inserts, and a first attempt between two polls counted twice, so the tester's client fell to 430 of 1,000 rows.
  Only inserts that certainly preceded the drop are discarded now, and no count ends the wait while keys still return.
- **An ended wait outlasted its checkpoint** if a change of rules began the next snapshot. The limits now start anew with the entry that ends a snapshot.
- **The estimate misled the test for a rename.** On DocumentDB a new identity with more documents than insert events is a rename. With a margin of only a factor of 2, one insert and an estimate of 5 made
  33 of 126 simulated runs scan too early. Once there is an insert, the estimate must now exceed that by 1,000.
- **The random simulation lost a known bug.** Its streams spent 3 s in a snapshot after each drop, so 400 seeds no longer reached the race of [a rename after `$out`](../bugs/source/bug-rename-after-out.md). Most seeds therefore run without the wait.

## Results

| Check | Result |
|---|---|
| The real `mongorestore --drop` of four collections, with rules that select 1% of one, for 9.3 s | 100 rows in every checkpoint. Release 0.5.0 fell to 4 and 6 |
| `ReloadTest`, on sources with and without drop events | 78 of its 126 runs fail without the wait. The others check that the wait ends |
| `ReloadIT`: the leader is killed during the load | The client downloads one operation, for the one changed row |

**Cost.** A plain drop is replicated 3 s later, and the stream confirms nothing during a load. Each insert costs one more hash lookup. A waiting stream requests four barriers a second.

**What remains.** A stream that lost its position during the drop waits only if a replicated key returns within 3 s. Trusting the rate there would hold every stream after a planned move of the source, when the
application has been idle and all identities differ. A load that pauses for 3 s, a reload by `deleteMany`, and a drop while no stream exists yet are published as they are. An application that was idle before a plain drop and
then inserts over 8 documents a second holds the stream until it has refilled the collection twice, or until an operator or the time limit ends the wait.
