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
client, because no new checkpoint can become common during the scan. The simulation does not cover this, because it has its own model of `LeaderTerm`.

## Runs

All ran on one machine of 32 cores with a load average above 100, so the benchmark rated every run invalid for timing. None had a violation.

- `random-faults.yaml`, scaled down, for 300 s: K = 4 with 23 actions, and K = 2 with 18.
- Two of five nodes were killed and removed, so two of four shards lost their logs. The stream was rebuilt with four shards and confirmed above its old checkpoints. It then migrated to 64 shards, with 977 threads on one of the three nodes.
- `full-writes.yaml` at 0.3 of its rate, with the crash of a shard's leader: one run each for K = 1, 2 and 4 used 2.4, 2.6 and 2.7 cores. Their latencies were dominated by run queues (p50 of 676, 69 and 696 ms before the crash), so they
  say nothing about the wait for the slowest shard or the stall.
