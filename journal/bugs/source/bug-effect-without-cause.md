# A checkpoint of a sharded source can show a write without one that preceded it (open)

- **Found by** an independent model tester.
- **Symptom.** One backend process deleted a membership on one source shard. After the acknowledgement, another process inserted a note on another source shard. The removed user's tablet received the note, in 1 of 300 to 10,000 pairs. The next checkpoint removed it.
- **Cause.** A checkpoint is a cut at the bump's cluster time. A round orders the bump after earlier writes, but a source shard that has not heard of the bump's time logs later writes before it.
- **Test.** `ShardedSourceIT.deliversNoWriteBeforeSentinelEventWithoutWriteThatPrecededIt` is expected to fail.
- **What holds.** A checkpoint has whole transactions, and keeps the order of writes on one source shard and of writes that pass the cluster time on, as those of one driver client do. P3 is unaffected.

## The attempt

We evaluated two designs on recorded change streams, with a script in place of the service: two source shards of one member, three mongos, rounds and bumps back to back for 20 s, and a busy unrelated collection on the first source shard.
Each sequence had a grant and a revocation through one client on that source shard, and then a note through another client on the second. Rounds bound the disorder: a reversed pair lies within two bumps on each side of the cut.

| Design | Rule |
|---|---|
| A cut that is verified afterwards | Publish a bump only if no source shard has a selected write in the two intervals before it while another has one in the two after it |
| Revocations that apply early | Add the revocations of the next two intervals to each checkpoint |

Each cell has MongoDB 7.0, and then 8.0. The machine was shared with other work.

| Sequences a second | Leaks with the present cut | Bumps that verify | Longest time without one | Early revocations that precede their grant |
|---|---|---|---|---|
| 2 | 1 of 35; 3 of 41 | 98%; 97% | 0.1 s; 0.2 s | 35; 41 |
| 10 | 12 of 210; 12 of 207 | 76%; 95% | 0.3 s; 0.1 s | 210; 207 |
| 50 | 55 of 1,006; 58 of 1,002 | 41%; 25% | 0.4 s; 1.8 s | 1,002; 994 |
| 250 | 325 of 4,997; 206 of 5,111 | 0.4%; 0% | 16 s; the whole run | 4,919; 5,073 |

Neither design leaked a note, and each would add two bumps to every confirmation. We built neither into the service:

- The verified cut stops confirmations at 750 writes/s, which is 2.5% of the target. The script also knew each write's source shard, which no event names.
- Early revocations break an order that holds today. A client that adds a new membership and then removes the old one would nearly always lose its rows for a checkpoint, unless the two writes are over two bumps apart. A line item would still appear without its order.

## Why no cut is both safe and live

Take any cut while two source shards, A and B, keep writing. It is safe only if A's first excluded write was not acknowledged before B's last included one began, and likewise with the roles exchanged.
Backends can communicate outside MongoDB, so only the service's own markers can prove that. It needs a marker on B after the included write, followed in real time by one on A before the excluded write, and the reverse.
So one of the two must have no selected write between two markers that are a round trip apart. The service cannot cause such a pause without blocking the application's writes.

Each source shard's majority commit point could prove that an excluded write was not acknowledged yet. Mongos reports none, and a cut at one position for each source shard would need events that name theirs. The events' `wallTime` would need synchronized clocks.
