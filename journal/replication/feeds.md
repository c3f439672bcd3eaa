# Feeds

## Problem

Gateways need each committed entry within a millisecond, for a set of buckets that changes with every connection. Storage
needs all operations of its partitions, in large batches, and can be tens of milliseconds late. Both must survive the loss
of the member that serves them.

## Decisions, made on paper

| Question | Choice | Rejected |
|---|---|---|
| Transport | One RPC port with four connections per peer | A port per protocol: each needs its own TLS setup. One connection: a 16 MB batch would delay heartbeats by 250 ms at 65 MB/s |
| Gateways | One-way pushes with sequence numbers, a byte window and a lease | Long polling adds half a round trip to an entry that follows another closely, and doubles the messages |
| Storage | Stateless long polling | Pushes need state on the member for no gain |
| Member for a gateway | The leader | A follower learns of a commit only with the next append or heartbeat |
| A gateway that is far behind | A gap: it reads current state from storage | Replaying history that tablets no longer need |

A subscriber never trusts a member: it sends its position with the entry's hash, and any lost message or silence makes it
open a new subscription. So the member keeps nothing that must survive a failure.
