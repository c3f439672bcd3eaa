# Choosing a member of the source

## The problem

On 0.2.0 one lagging MongoDB secondary stopped all confirmations for 86 s, while majority writes took 30 ms. Reading the code gave four causes.

- A reader noticed only silence. A member that lags still delivers old events, so its reader never left it.
- A reopen avoided only the last member, and the primary ranked last. With two stalled secondaries, a reader alternated between them.
- A reader indexed into the members that were equally good at that moment, as far as a newly created client had discovered them. Two readers could
  get the same member, and nothing moved a working cursor afterwards.
- Error 286 from one member counted as the source's answer, although each member has its own oplog.

## Measuring lag

| Option | Result |
|---|---|
| The reader's sentinel counter against the last acknowledged bump | Not built. It cannot tell a lagging member from a reader with a backlog, which must stay off the primary ([9,000 events/s there](../measurements/mongodb-at-peak.md)). It also says nothing about the members that the reader could move to |
| Reading the sentinel from every member | Not built. It measures the right thing, but needs a thread and a query for each member, and has to handle a damaged sentinel |
| `lastWrite.majorityOpTime` of the heartbeats that each node already receives every 250 ms | Chosen. It is the same distance from the head in the oplog's coordinates, costs no command, and is where that member's change streams end |

The positions only choose a server, so no safety decision depends on them. Lag accumulates per heartbeat instead of being read from a clock, because the
heartbeats that queue during a pause of the node would otherwise make a current member look behind. The limit of 1 s is four heartbeats. It was not tuned
at the peak.

## The order of members

Each reader has one fixed order, and takes the first member that is not silent, lagging or failed within 10 s. Its fallback is the other secondary and not the
primary: in a set of three, a majority write needs that secondary anyway. An open cursor compares its member with the first choice at each heartbeat, which
is both how it leaves a lagging member and how the readers separate again. Routers of DocumentDB have the same order, but an open cursor never moves there.

A member that is down when the others refuse a token is not awaited, because it may never return.

`SecondaryCursorIT`, `ResyncedMemberIT` and `MongoMembersIT` test this on real replica sets, with the fail point `rsSyncApplyStop` and a real initial sync.
