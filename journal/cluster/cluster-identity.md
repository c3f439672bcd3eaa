# Cluster identity, and checkpoint IDs after a loss

Five directed cases broke release 0.1.0. Random faults had found none of them, because each needs an operator's action or two losses at once.

| Case | Result in 0.1.0 |
|---|---|
| An export, two repairs, the loss of all nodes and the sentinel, `metadata restore` | The checkpoint fell from 35184373006336 to 17592186699776, and the SDK stopped applying changes |
| The only rule set deleted, the source restored, the rules deployed again | 13565952 fell to 851968 |
| All nodes and the source restored, and two writes repeated in the other order | The client kept the wrong row, with a matching checksum |
| A wiped sole founder started alone | It reported ready, and the intact nodes exited |
| A second cluster on the database | Both re-snapshotted nine times a second |

## The clock as a lower bound

With the metadata and the sentinel gone, only the clock and the clients know how far the counter went. Clients were rejected as witnesses:
one token could use up the counter or force re-snapshots.

The first plan, a counter of milliseconds since 1970, fails on paper. Each repair skipped 2^28 counters, which is three days of such a clock,
so one repair after a restore overtakes it and the next restore goes back. No faster clock fits: 2^46 adoptable counters over 68 years
allow 2^15 a second, at which a repair still skips 8,192 s. A fixed reserve small enough for that clock would stop bumps after about
two minutes without a metadata quorum.

So the reserve now ends at the clock. A new epoch gets 2^15 counters, and its first bump raises the ceiling by 2^28 or up to the clock, whichever is less.
A cluster that was never taken over counts from 1, about 27,000 repairs below the clock, and keeps its ten days of reserve. After a takeover the
reserve grows by 109 s of bumps per second, reaching ten days after 2.3 hours. Repairs above the clock are limited to one a second on each writer.
The counter then leads the clock by at most about 2 s, and a takeover waits 3 s before it reads the clock.

Small reserves exposed another fault: a counter that reached its ceiling counted as damage. The writer now raises the ceiling instead.

## Deleted and lost logs

Stream logs were the only durable record of the counter within an epoch.

| Option | Verdict |
|---|---|
| A new epoch at every deletion | Exact, but it re-snapshots every other rule set |
| Sealing before deletion | Exact, but a stream without a quorum could not be deleted |
| A counter jump that streams accept without a re-snapshot | Would also cover restores of all nodes, but needs a new sentinel version and weakens the check for consecutive counters |
| A new epoch only when no log remains; otherwise a floor from the streams' heads | Chosen. Exact where no stream is left to notice a restore, and free for the others |

The floor misses checkpoints between the read of the heads and the stream's end. docs/guarantees.md lists that limit.

## Checksums

A restore of everything cannot be told from a power loss, so the client must notice it. Each operation's checksum now covers its position.
Mixing in the operation's own ID would have been wrong: a log entry stores a row once for all its buckets only if their checksums are equal, so
a document with 2,000 readers would be logged 2,000 times. The position is therefore the first ID of the document's operations. Checksums are stored
with the operations, so old data stays valid and no format changed.

## Ownership

The cluster's ID is one more field of sentinel version 1. Release 0.1.0 ignores it and its bumps keep it, so no feature level is needed.

Refusing to found while the source has an owner was the first choice for the wiped founder. It was dropped because the documented recovery
founds a cluster first and restores into it, and because founding would then depend on the source. The second cluster is instead founded, refused,
and discarded when a voter of the first returns.

Two wrong guesses, both found by tests:

- A node's answer to a search for the leader seemed to identify a voter by its cluster ID. A restarted voter reports 0 until a leader has
  committed its log, so the founder never yielded. The founder now looks for the sender among the voters that it reports.
- Readiness first required a successful read of the sentinel. That kept a new cluster unready while its source was down, which 0.1.0 did not.
  Only the first attempt is awaited now.
