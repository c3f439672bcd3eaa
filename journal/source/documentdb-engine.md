# Fitting the adapter to the DocumentDB engine and to long oplog scans

## The simulator hid seven faults

The simulator executed every command as MongoDB does. The open-source DocumentDB engine (27aedcc60) does not. After the simulator was changed
to match it, all 12 cases of `DocumentDbEngineTest` failed: wildcard changes were lost, scans were quadratic and omitted keys, and a second
shard was accepted. Nothing here has run against Azure.

**Key ranges.** `$expr` was chosen because it compares across types, but the engine never serves it from the `_id` index.

| Option | Outcome |
|---|---|
| `$expr` on MongoDB, plain ranges on DocumentDB | Rejected: the DocumentDB path would never run against a real server in the tests |
| Read the lowest and highest key first, and query only their types | Rejected: two more queries for every page, to save empty ones on few pages |
| One `$or` over all types | Rejected: the engine's plan for it is unknown |
| One plain range per type, in order | Chosen. A page within one type takes one query. The two ends of a collection take up to 15 between them, all but one on an empty index range |

NaN needs its own query, because no comparison with another number matches it.

**Filters without an index.** The simulator skipped documents outside a `region` filter for free. Charging for them exposed a hang: a page
with a limit examines every document up to its last match, so a range whose first match is 5 GB away times out on every retry. After such a
timeout the adapter omits the filter for a minute. That costs the transfer of the excluded documents. Finding the page's end with `skip`
reads each document twice, and a `$cond` projection would save the transfer; neither was built or measured.

## A cursor behind writes to another database

MongoDB 7.0 answers a `getMore` only at a matching event or at the end of the oplog. `maxTimeMS` limits only the wait at the end, so there is
no token to resume from, and the server keeps scanning after the socket closes.

| Option | Outcome |
|---|---|
| Let the timeouts grow without a limit | Rejected: each expiry repeats the scan, and a frozen socket is then noticed only after minutes |
| Always run `getMore` on another thread | Rejected: a hand-off on every confirmation |
| After a timeout that `$currentOp` attributes to a running scan, reopen once and wait while `numYields` rises | Chosen |

With 6 million inserts to another database on a shared machine, the first cursor timed out after 1 s and the second delivered the next event
at 17 s; each of its 31 empty fetches reported progress. 50 million were not run. The tests slow the scan with a fail point instead.

A wrong guess: the first version never entered this mode. Its client with the long read timeout was new, had not discovered the server, and
failed the open, which had already consumed the request for that mode.

## Post-images

The role `readWrite` can create a collection with post-images but cannot enable them later, so the service creates the collections that the
rules name. It waits 5 s before it recreates a dropped one: creating it at once would race with an application that drops and recreates it with
other options, and would fail that application's command. A collection under a wildcard cannot be created in advance. It gets post-images at
its first event, and an update before that still costs a re-snapshot.

This design harmed the source and was replaced: see [source-guest.md](source-guest.md).
