# Controlling a stream that has shards

A stream with K shards has K logs. Placement, fences, seals, data loss checks, status and the operator's commands each assumed one.

## How a shard is identified

| Option | Result |
|---|---|
| Random shard IDs, listed in the stream's record | Rejected before it was built. Every lookup from a shard to its stream, index or count would need metadata, also for the fences of a deleted stream and in code without I/O |
| The stream's 48 bits, and above them K + index | Chosen. The lookups are arithmetic, the record stores only K, and with K = 1 no byte changes |

Two things went wrong.

- **A distinct type did not catch every mix of the two IDs.** Both are records, and Error Prone accepts `equals` and `Map.get` between records. Four such calls passed the lint and the few tests that
  ran before the commit. A scan of the compiler's types found them all.
- **Ratis names a group by the low 48 bits of its ID.** The shards of a stream had one JMX name, and a run of 300 s logged 180 errors. `LogDirectory` now mixes the high bits in.

## Leaders

The planner balanced only the total per node, and counts a reader as two leaders. By that rule, both shards of a stream would go to the one node of three that has no reader. Shards of one stream have their peaks
together, so they are now spread first. The benefit is reasoned, and was not measured.

## One status

| Field | Choice | Why not the alternative |
|---|---|---|
| `resnapshotCount` | The highest | A sum counts one command K times. The cost: a re-snapshot of a shard that has had fewer shows only in `shards`, the events and the alert |
| `changeCount` | The highest | Every shard applies every key |
| `checkpointId` | The lowest | The common checkpoint needs a quorum of every shard, and the status must work without one |

Two alerts would have stayed silent, because the other shards' series hid a shard without a leader, or one with fewer re-snapshots. Both now compare each shard's own series.

## Reloads

Each shard first decided alone when a dropped collection had been reloaded. An independent test by a model showed clients falling from 2,000 rows to 1,300, and from 400 to 118, where K = 1 kept all.
A shard knows only its own keys: it ignored the load of a collection in which it had none, and compared its part of the restored keys with the whole threshold.

| Option | Result |
|---|---|
| Also postpone collections without keys in the shard | Not built. Every drop of a collection without rows would delay confirmations by 3 s |
| Divide the threshold by K | Not built. A dump that is ordered by owner restores one shard's keys at a time |
| Each shard reports a score in the metadata, and waits while the sum shows a load | Chosen. Both cases keep every row. A score comes only from a shard's own evidence, so shards cannot keep each other waiting |

## A restart while one shard scans

The same test found that new clients got no checkpoint after all nodes had restarted during one shard's snapshot. The other shards published, and so deleted their earlier records (S5), including the last common one.
A stream with one shard lets its members' disks verify the log when it cannot publish. An unverified shard now does the same while another shard scans, and publishes nothing until then. That delays no
client, because no new checkpoint can become common during the scan.

The first version was not simulated, and it reopened counterexample 6: if all members of one shard return from one backup, their disks agree, and clients go back to that shard's old checkpoint.

| An unverified shard, while another scans | Result in the simulation |
|---|---|
| Publishes at once | P5: the last common checkpoint is deleted (`findsRecoveryThatIgnoresScanOfSibling`) |
| Keeps its records whenever its disks agree | P4: a read returns an earlier checkpoint (`findsRecoveryThatIgnoresCheckpointOfSibling`) |
| Keeps them only if it has also reached the scanning shard's last checkpoint | Chosen. No later checkpoint can have been common, so safety rests only on the scanning shard's log, as with one shard |

`ModelSupervisor` now runs the production `SiblingMonitor`. A shard that was behind when the scan began still deletes its records. So does one whose sibling is stalled instead of scanning:
all shards stall briefly at a start, and would then let each other skip the verification by a new checkpoint.

## Rules that shards cannot order

The first condition required two queries of one collection with different columns. Two collections under one table alias, or a wildcard with an alias, can also give one client row two versions, and are now refused too.
An `id` that is not derived from `_id` can collide within one collection. Refusing it would exclude most rules that select a UUID field, and with one shard a snapshot's scan order already decides between such rows.

## Runs

All ran on one machine of 32 cores with a load average above 100, so the benchmark rated every run invalid for timing. None had a violation.

- `random-faults.yaml`, scaled down, for 300 s: K = 4 with 23 actions, and K = 2 with 18.
- Two of five nodes were killed and removed, so two of four shards lost their logs. The stream was rebuilt with four shards and confirmed above its old checkpoints. It then migrated to 64 shards, with 977 threads on one of the three nodes.
- `full-writes.yaml` at 0.3 of its rate, with the crash of a shard's leader: one run each for K = 1, 2 and 4 used 2.4, 2.6 and 2.7 cores. Their latencies were dominated by run queues (p50 of 676, 69 and 696 ms before the crash), so they
  say nothing about the wait for the slowest shard or the stall.

Before the release, `random-faults-shards.yaml` ran scaled down on eight shared cores. These runs were invalid for timing too, and none had a violation.

| Source | Seconds | Actions run | Slowest confirmation in the rolling restart |
|---|---|---|---|
| Simulator, beside a build on the same cores | 240 | 15 | 44 s |
| Simulator, same seed, without that build | 200 | 15 | 1.6 s |
| MongoDB 7, K = 4 in all streams | 180 | 10; the other 5 need the simulator | 5.8 s |

In the first run, shards had no leader for 4 to 9 s while one of three nodes was down. The other two answered each other too late, so the leaders of the metadata and of most shards stepped down repeatedly.
That probably also explains an earlier 6 s without a leader after a crash, whose logs are gone.
