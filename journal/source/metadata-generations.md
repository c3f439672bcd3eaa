# The sentinel records generations of the metadata

## Problem

An independent model tester restored all nodes from backups that preceded two deployments. The revoked rules served again, including a row that was written after the
revocation, and status was healthy. Three other known issues had the same cause: [a sole voter that loses synced entries](../bugs/cluster/bug-sole-voter-loses-synced-entries.md),
[a founder with a disk from before the growth](../bugs/cluster/bug-old-founder-overrides-majority.md), and [a takeover whose sentinel is deleted](../bugs/source/bug-takeover-serves-old-checkpoint.md).
Their entries argued that no node can detect them. Those arguments ignored the one state that a restore of the nodes leaves alone, the source.

## Decision

The sentinel keeps the highest `rulesGeneration` and `membershipGeneration` that any writer has had. [The manual](../../service/sentinel/README.md#outdated-metadata) has the behavior.
The options below were compared by reasoning and by the named tests, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| How a generation reaches the sentinel | `$max` in every bump, which adds no command. The DocumentDB engine's source has that operator too | `$set` lets a stale or restored writer erase the evidence. A conditional bump fails whenever the writer's copy is stale. A separate write would be an event without the next counter |
| When the counter rises | A change marks it as pending, and a node increments it once the metadata has been compared | An increment in the command itself: restored nodes that cannot reach the source then overtake the sentinel after a few deployments, and the other rule sets are never held (`detectsRestoreAlthoughMoreDeploymentsFollowedItWhileSourceWasUnreachable`) |
| What the sentinel is compared with | The local copy, and if that is lower a linearizable read, which a verified node does not await | The copy alone holds a healthy cluster. Awaiting the read stops a writer without a metadata quorum for 10 s at each read |
| Who must have compared | Any replicator, whose result a peer adopts by RPC | Every node for itself: a gateway without a route to the source would never serve, nor would a node that restarts during an outage of the source |
| What ends a hold | Every user is routed to a pair of rules text and token policy that was deployed since | Stream IDs or version numbers: a rebuild after a loss gives the old rules a new ID, and a deployment that was queued before the backup has a higher number |
| What counts as a change of members | The metadata's voters, as Raft has them | The placement, which changes before the voters do. A disk from between the two can lead alone and would have the current generation |
| A sentinel that is missing at the first comparison | The repair raises the rule sets' lower bounds | Raising them at the read: a single node that reaches an empty database would make clients wait for an epoch that never starts |
| A takeover from an outdated membership | Continues one above the sentinel's generation | The same generation: the other members have the cluster's ID, so after their return both sides would repair the sentinel in turn |

A restore of an export marks nothing as pending, because it only adds rule sets. Otherwise a second restore of the same export would be held.

## Found by an independent model tester

- A gateway that kept running while the other nodes were restored served a lower checkpoint. It dropped its verification only when the rules or membership generation decreased, and
  [`progressGeneration`](../bugs/cluster/bug-old-disks-lower-checkpoints.md) had been added beside those. `AllGenerations` now has all three, also in a peer's report (`refusesClientsOfRunningNodeWhoseClusterHasLostOnlyProgress`).
- `metadata restore` in the exporting cluster was not held. We had compared the export only with generations that the cluster had adopted, so that restoring a deleted rule set needed no confirmation.
  That also restored revoked rules. It now compares with the current generation, and the record of adopted ones is deleted.
- `cluster take-over` from a successor that had revoked access was not held, because we took another cluster's generation for unrelated. Holding at every such takeover would also stop a cluster that
  takes back its source with the same rules. So each bump carries `rulesDigest`, and only a takeover that finds its own rules there is not held. The digest has the generation in its high bits, because
  with `$set` a stale writer could pair the hash of old rules with a new generation.
- Ending a hold by a confirmation, or by deploying the restored rules, was not counted, so a later restore of a backup from the lost history was not held.
- After a change in place had ended a hold, `rules migrate rollback` served the restored rules.
- With backups from different times, a stream's log can have a revision that the metadata lacks. The stream failed for good, and its remedy, `--migrate`, does nothing for unchanged rules. It is now rebuilt.

## Cost

- A bump has up to 76 more bytes for these fields and no further round trip (`readsSentinelForNoBumpOnceVerified`). A writer reads the sentinel once before its first bump.
- A command on a rule set takes one more metadata update and one bump, or 5 s more while the source is down.
- After a restart of all replicators during an outage of the source, a paused stream no longer serves its last checkpoint. Other streams already waited.
- If the sentinel is deleted while the cluster is stopped, connecting clients wait for the re-snapshot.
- Backups from before a replaced voter need `cluster take-over`, and so a re-snapshot.

## Nothing became unnecessary

The plan expected the counters to replace `checkNotOutdated` and much of `SoleVoterGuard` and `VoterHistory`. They do not. The first also works when the source was restored too.
The others keep an old founder's log from replacing the majority's, which Raft decides without the source: the counters would only report that loss afterwards.

## Limits

- A restore that includes the sentinel leaves no evidence (`holdsRestoreThatIncludesSentinel`, expected to fail). Nor does [a deleted one](../bugs/rules/bug-restore-without-sentinel-not-held.md).
- A backup from the middle of a deployment was not held at first; see [its fix](../bugs/rules/bug-restore-during-deployment-not-held.md).
- A deployment that omits `--audience` keeps the restored one if that is the default. The command prints it in a warning.
