# Holding connects instead of refusing them

## Problem

With 400,000 clients, the loss of a zone or a restart of all nodes took the cluster down for good. One run had 27.8 million connections and 17 million answers of 503.
The SDK repeats a refused request after a fixed delay, 200 ms as recommended, and reads no `Retry-After`. `ConnectPacer` started any queue within 15 s, whatever became of the sessions that it had started.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Recommend a longer retry delay | A tester's zone loss also collapsed with 5 s, and the server does not control it |
| Answer 200 and send keepalives while the client waits | The app shows "connected", its upload loop repeats requests, and no error can be reported |
| Queue a connect before its token is verified | Saves about 3% of a connect's cost, once in 20 s. But the urgency and the stream depend on the user, and anonymous sockets could fill the queue. `RequestQueue` still guards the verification |
| A fixed number of slots | Bounds the reads in progress, but a number that suits an idle node saturates a busy one. The timer's delay had [already shown](cost-of-reconnections.md#at-the-full-peak) its value, so it now sizes the slots |
| One pool of slots for all rule sets | A rule set whose reads hang would take them all. Each has a share instead |
| Admit nobody while a stream lags | An undersized cluster would never admit anybody. The rate starts at 2 a second and rises instead |
| Return a session to the queue when a storage read fails | It would discard subscriptions and repeat the head read. The session stays, retries with a backoff, and loses its slot after 5 s |
| No limit on the wait over WebSocket | Saves one connection in 20 s, but hides the cause from the client and from the status |

[The gateway's README](../../service/gateway/README.md#admission) has the resulting rules. The metadata and the heads are read after the wait, at each attempt, so P4 is unchanged.

## The thresholds

| Value | Why no invariant replaces it |
|---|---|
| 20 to 24 s in the queue | SDKs and load balancers give up after 30 s |
| 10 to 12 s for a refusal | Another node may have room, so it is shorter. It divides the attempts by 50 |
| 5 s for a slot | One unavailable partition must not stop the users of all others |
| 1 s for a backlog | A gateway does not know the source's time. An unanswered request beside advancing checkpoints is its only sign of a lag. A gateway without requests sees none |

None of these was tuned, and the design has not run at the full peak.

## Cost

A wave of connects no longer starts within 15 s: a node whose timer is always late admits about 200 a second. A client at a full node learns that after 10 s instead of at once.
