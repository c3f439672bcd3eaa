# Limits on one client

## Problem

The limits counted connections and request bytes, but a request of 661 bytes with two lists resolves to 9,900 buckets. Uploads
took one of about 25 permits before any token was checked, and a full port refused its newest socket.

One node with 1 GB of heap and a simulated source, on a machine that other work kept busy. Each figure is one run. The latencies
are those of another user's checkpoint requests, and every connection asks for 9,900 buckets of its own.

| Load | f8019b9: median, p95 | Now |
|---|---|---|
| None | 15, 20 ms | 16, 18 ms |
| Ten connections of one user reconnect in a loop | 63, 237 ms | 15, 19 ms |
| 30 users do so | 551, 1,044 ms | 18, 64 ms |
| 327 connections of one user | `OutOfMemoryError` | 10, 21 ms; 59 MB of live heap |
| 327 connections of 100 users | Not run: the node was dead | 9, 54 ms; 39 admitted, 238 MB of live heap |

The last row gives 540 bytes for each unshared bucket, with the feed's state on the same node. The limits count 1 KiB.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Beyond a work limit | The session waits for a later tick | 429 from the request rate limit: a user whose lookups change often would lose confirmations, and its fixed window stalls for seconds |
| Which resolutions the node's work limit delays | Those that pass 2,000 units, which are aborted at that point | Those of users with recent work: waiting pays off that debt, so every user gets the full per-user rate |
| When the node grants work | At the tick, when waiting sessions run | Continuously: new connects between two ticks would starve the waiting ones |
| A parsed request's size | 250,000 tokens, which is above 10,000 buckets with 10,000 subscriptions | A lower `max_request_bytes`: a client with 10,000 buckets sends about 1 MB |
| Uploads | Actual bytes, for each user, after the token is verified | Reserving the declared length: a chunked request declares none |
| A port at its socket limit | Close the oldest socket without a request | A shorter idle timeout: the sockets can be reopened |

The rejected options were reasoned about, not built. A first version of the tests assumed that a bucket parameter can have any
length; it has at most 1,024 characters, but 500,000 joined rows of that length were still formatted before the bucket limit applied.

Work that one resolution has started is not interrupted, so other users of its event loop can wait for up to 1,000,000 units.

## The request ID 1

In the checkpoint mode `requests`, an SDK posts an ID on every connect, 1 if it is new. That ID was answered with the current
checkpoint, which is early if a client does mean it as a request. With Node SDK 1.1.1:

| ID 1 gets a barrier, and no barrier is possible | A new client |
|---|---|
| The stream is held back, so the request waits | Downloads the last checkpoint |
| A re-snapshot, with 503 at once as on the other route | Downloads nothing: 334 refusals in 69 s, each of which closed its stream |
| A re-snapshot, with 503 at the timeout | Downloads the last checkpoint |

So the route waits, for every ID. The cost: while no barrier is possible, such a client reconnects every 20 s, and its uploads
can wait as long.
