# A minimum feature level

Release 0.5.0 could run beside each of its four predecessors. That took 43 checks of levels 2 to 5, two encodings of feed entries, unchained spool reads and
a scan path without workers. Each check was a second behavior to reason about, and one kept a bug open: [restored backups](../bugs/cluster/bug-restored-backup-of-earlier-level.md)
got no clock fence while a node was absent. Now only the previous release runs beside the current one, and every decoder of stored data stays.

## Who may raise older metadata

Services write the formats of level 5 without a check, so a node must not start them below that level. The cluster's rule, that every node record must
support the next level, cannot apply: after a stop of all nodes, one dead node would block the upgrade.

| Option | Problem |
|---|---|
| Raise the level whenever the metadata has a quorum | An operator who continues a rolling upgrade from 0.4.0 has a quorum after the second node, and cuts off the rest. Beside 0.5.0 at level 4, the first node would end the others' rollback |
| Refuse whenever the node's own copy is below 5 and a 0.5.0 node runs | The copy can be from an old disk, while the cluster is at level 5 |
| Wait for every registered node | One dead node prevents the start |
| **Ask the peers for their release, and raise the level if no earlier release answers** | Chosen. An earlier release that is cut off or paused during the start counts as stopped, and is refused when it returns |

`MinimumLevelGuard` checks before the node opens its metadata, after each failed attempt to register, and after the linearizable read that precedes the
registration. Only the last knows the cluster's level, so only it refuses 0.5.0. The peer's release comes from the connection's greeting. Release 0.1.0 sends none, so the probe
is a call without a handler, which every release answers.

Two writers ran before the registration, and would have kept a refused node from returning to its release. `FeatureLevelController` stored the node's supported level,
with which a 0.5.0 coordinator would have raised the level. It no longer does: only 0.1.0 erased that field. The spool that records without a quorum now starts only at the minimum level.

## Migrations

No migration was triggered by the change of level itself. The spools' placement, the versions' token policies and the sentinel collection's UUID are each written when the
metadata lacks them, so they also run after a jump from level 1 to 5.

## What stays

`MetadataClient.predatesGrowth` still checks for level 5, because a copy from an older disk lacks tombstones. `PositionTracker` computes both digests, because a stored position can have either.

## Re-snapshots while releases are switched

One run that switched nodes between 0.5.0 and 0.1.0 under faults on MongoDB reported two re-snapshots for a missing post-image. Its logs were not kept.

The first guess was that a member lacks post-images after a crash or a rollback. It was wrong for MongoDB 7.0: after five kills and rollbacks of the primary, each member had a pre-image for
all of its 27,000 updates outside transactions.

Repeating the switches showed two ways to get that report. Which of them the first run met is unknown.

- **A repeated event.** `SnapshotEventAuditor` stores how many re-snapshots the event history covers, and a new leader records the cause of any later one. A leader of 0.1.0 records its events
  but does not store that count. So a 0.5.0 leader that followed one repeated the last cause of its stream, with the words "The stream re-snapshots", although it scanned nothing and
  `resnapshotCount` was unchanged. Both complete runs had several such events, for drops, renames and sentinel damage. Only this depends on the switches.
- **A real scan after a drop.** An insert recreates a dropped collection without post-images. An update before `collMod` has no image on any member, so the stream must scan again. 0.1.0 never runs `collMod`,
  which makes that window last until an operator or a later release does.

Both releases that can now share a cluster store the count. An event is still repeated if a leader stops between the event and the count, so the repeated event now
names the `resnapshotCount` and says that no further re-snapshot starts.

## Level 7

Release 0.7 keeps the minimum at 5, so it runs beside both 0.5 and 0.6. Raising it would delete the checks of level 6 from most modules, in a release that only fixes bugs.
The cost is that those checks stay, with the limits of a cluster at level 5.
