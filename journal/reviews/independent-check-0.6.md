# The recorded checks of 0.6.0

Six independent model testers had the release archives, their source and the manual. Each recorded what its clients sent and received on separate processes, with a real SDK among the clients unless stated, and checked that record.
The later ones adapted the earlier ones' checkers. **None found a violation of P1 to P5.** The machine was shared, and the loads were small: about 20 to 100 writes/s on the replica sets and the simulator.

| Part | Commit | Writes | Confirmations | Planted defects that its checker caught |
|---|---|---|---|---|
| Upgrades from all five releases, and switching nodes between 0.5.0 and 0.6.0 under faults | fec2aff6 | 206,957 | 17,326 | None planted |
| Stream shards with staged changes, partial checkpoints and the checks on DocumentDB | fec2aff6 | 60,141 | 4,461 | Early answers; lost removals |
| Sharded MongoDB with four stream shards | 9548e88b | 79,012 | 793 | Split transactions; no detection of duplicates |
| The fixes for those finds, on MongoDB and the simulator | 058cb4cb, cd0f2735 | 30,646 | 3,244 | Early answers; lost removals |
| Scans of a sharded source, without an SDK | b93d02c8 | 142,000 | 1,911 | An error in its own record |
| All three sources, after the last change of the code | f2295cda | 58,457 | 1,976 | Split transactions; early answers |

The rolling upgrades caused no re-snapshot and no full download. Checkpoints on the simulator matched only under the documented exception for drops and `$out` in about 2,400 cases.

## Finds

| Find | Outcome |
|---|---|
| A restore from a backup that was taken during a staged change left the rule set unserved | Fixed, for every state of a deployment |
| A migration during a reload moved users onto the partly loaded collection | Fixed. The first fix failed at a change of leader or a pause |
| A staged change published a collection that was being reloaded | Fixed, unless the load begins before the scan's first poll. That is a known issue with an expected failure |
| That fix took a rename or a lost position for a reload, and waited | Fixed. A busy collection that is really dropped early still waits: a known issue with an expected failure |
| The loss of a log during a staged change discarded the new rules silently | Fixed, but the rebuild now serves them without the comparison: a known issue with an expected failure |
| A scan of a sharded source never ended while one document was repeatedly deleted and inserted | Fixed |
| A duplicate `_id` failed a staged change, although its error promised a retry | Fixed |
| The changelog let operators add a key that 0.5.0 refuses | Corrected |

Three of the eight were caused or left by a fix for an earlier one. Apart from the testers, a deterministic test showed [an early answer of a fenced stream](../bugs/source/bug-short-lived-renamed-collection.md), which is fixed.

## Unexplained

- One node drained and exited with status 0 after a pause of 60 s. The tester suspected a signal from outside, and it did not recur.
- On a sharded source, confirmations stalled for over 25 s five times during scans, and recovered. The host took about 55% of the CPU time then.

## Not covered

Power loss, full disks, authentication of the source, clock skew or partitions within a sharded source, and Azure DocumentDB itself. Only the benchmark's own checker saw high rates.
