# The updater, gateways and clients in the seeded simulation

## Problem

A model reviewer found three gaps by reading. The checker exempted a collection for good after one change without events, and compared only sequence numbers for
answers. The model's sentinel writer reimplemented the updater without fences, offsets or ownership. No seed ran a gateway against the real streams.

## Changes without events

A checkpoint may now show only the versions that such a change replaced, and only until a later version has been shown, an event or a snapshot covers the document,
a later request is answered, or 20 s have passed (`UnreportedChanges`).

| Step | Result |
|---|---|
| Random changes at random times, close to requests | No failure in 1,000 seeds. Without catalog checks 30 of 100 seeds fail, and without reference keys 8 of 100 |
| Steps that fire directly after a stream's read | Still did not find [rename-after-out](../bugs/source/bug-rename-after-out.md), in 2,500 seeds |
| A dedicated sequence of `$out`, request, rename and update | Found it in 4 of 400 seeds |
| 20 s from the change | Wrong: 14 of 2,000 seeds failed, and the three that were examined had a server that lags by 100 commits of an idle source. The time now starts when every server has the change |

## Blocking code

| Option | Decision |
|---|---|
| Rewrite the updater as a state machine | Not built. The simulation would then gain nothing over running the code as it is, and the guard and the takeover would need the same |
| Run the event loop from inside each blocking call | Not built. A test could not stop while a bump is in flight, and of two writers the first could not continue before the second |
| One thread for each coroutine, of which one runs at a time (`Coroutines`) | Chosen. A blocked thread runs the loop itself, so threads rarely switch: 1,000 seeds took 21.2 s, and 21.6 s before, in one run each on a shared machine |

The only production change is a constructor that takes the updater's rate limit. The model's source replaces each nonce with a seeded one.
The first run stalled on a malformed sentinel, because the model lacked the node's periodic read of it.

## Gateways and clients

`RandomScenario.withClients` adds two production gateways, five clients, the migration planner, `RecoveryFence` and `SourceTakeover`. Its faults are migrations with
cutover, rollback and abort, pauses, re-snapshots, stale metadata, restores of all nodes with or without the source, and a new cluster's takeover. `ClientChecker` compares each
checkpoint with the source's history and reads no stream's log. It found [an answer below the recovery's bound](../bugs/cluster/bug-answer-below-recovery-bound.md) and
[a lower bound that no epoch reached](../bugs/replication/bug-lower-bound-above-every-epoch.md). After both fixes, 1,700 further seeds with clients passed.

Still modelled: `LeaderTerm`'s supervision, the controller's loop, storage (without compaction) and the logs. Not simulated with gateways: changes in place, lookups, lost logs, restores
with spools, copies of the database, two running clusters, and a restored stream that serves its old checkpoint.

## Removing rules

Each rule was removed from the production class, alone. The wrong guess was that random faults would suffice: 120 random seeds caught only 13 of 30 removals.
Most rules matter only if three faults coincide, so `SentinelUpdaterScenarioTest` and `GatewayScenarioTest` script those and draw only the timing.

| Class | Removed rule | Fails |
|---|---|---|
| `SentinelUpdater` | A bump requires the last acknowledged counter | `issuesNoCounterTwiceAfterRestoreOfSource` |
| | A bump stops at the ceiling | `waitsAtCeilingWhileMetadataHasNoQuorum` |
| | A malformed sentinel is repaired although bumps match it | `repairsMalformedSentinelThatNoStreamReports` |
| | A mismatch replaces only the epoch that the bump used | `startsOneEpochForEachDamageAlthoughWritersHaveStaleMetadata` |
| | A write of the offset requires the exact counter | `passesFencesWithoutResnapshotWhileTwoWritersBump` |
| | Bumps carry the generations | `servesNoReplacedRulesAfterRestoreOfNodes`, I12 |
| | Only a current read shows damage | Random seed 30: a re-snapshot without a cause |
| | A mismatch with an intact sentinel is no damage | Random seed 24, likewise |
| | The offset never decreases | Random seed 8, likewise |
| | The offset stays below the ceiling | Random seed 35, likewise |
| | A recovery moves the counter to the clock | Random seed 201, P4 |
| | The counter passes fences | Random seed 3, liveness |
| `CheckpointRequests` | An answer waits for every stream that may serve the user | `confirmsNoEditFromStreamThatHasNotNoticedTruncation`, P3 |
| | An answer exceeds a bypassed stream's fence | The same |
| `Session` | A connected client moves only after a cutover request | `movesNoClientToStreamThatHasNotNoticedTruncation`, P3 |
| | So does a client that reconnects | The same |
| | A session starts at the admission bound | Random seed 65, P4 |
| | A client without buckets waits for its first write checkpoint | Random seed 5, P3 |
| `RuleSetActor` | An answer forces a checkpoint | Random seed 2, liveness |
| | So does a gap in the feed | `completesAnswersThatChangeNoRowAlthoughFeedsSkipEntries`, liveness |
| `StreamView` | A bucket's load includes unpublished operations | Random seed 3, P2 |
| `CheckpointGate` | A snapshot ends with a catalog check | Random seed 92, P2 |

The seeds are those of commit a23a2ebe; any change of timing renumbers them. Three further removals failed random seeds in the first run and were not repeated: bumps before the epoch is
installed, a gateway that ignores a hold, and a lifted fence without a barrier.

Six removals failed neither 120 random seeds nor the scripted ones. Another rule may cover some of them, which was not established:

- the updater's comparison before it stores a repair's epoch, and its linearizable read before that step;
- the rule set's lower bound in a gateway's answer;
- the unrouted stream's head in the admission bound;
- the client's own positions as a minimum checkpoint;
- the gap that a gateway assumes when one entry ends a snapshot and starts another.

`Defect` keeps the defects that need no switch in production code.

## Cost

A seed with clients takes about 0.24 s of processor time, and the suite runs 290. The module's time before and after was not compared on an idle machine.
