# The earlier checks' scripts on 0.6

Each of the earlier checks' 114 scripts runs the release archive as separate processes. Most show one earlier bug, and three record a history under random faults.
They had not run since the features of 0.6 landed. A model ran them unchanged, four at once on eight cores of a 32-core machine whose load average was between 39 and 200.
They found no regression. Most controls did not run.

| Commit | Scripts | MongoDB | Exit status 0 |
|---|---|---|---|
| fec2aff6 | All 114 | 7.0.34 | 109 |
| fec2aff6 | 94 that use MongoDB, without the first two rows below | 8.0.23 | 94 |
| 058cb4cb | 112, without the two obsolete ones | 7.0.34 | 109 |
| f2295cda, after the last change of the code | The same | 7.0.34 | 109, of which one ran again because `mongodump` was missing |

## The other results

| Script | Result | Cause |
|---|---|---|
| `move-source-during-upgrade`, `partition-copy-from-earlier-release` | A node exits with `FEATURE_LEVEL_UNSUPPORTED` | Obsolete: they run 0.2.0 beside this release |
| `altered-change-stream` | A stale row, at both commits | Expected: its proxy omits an event, which violates assumption A4 |
| `read-time-image-tears-checkpoint` | Expected to fail, but passed in all 5 runs | The stream re-snapshotted with `RESUME_MISMATCH` in each run. That does not show that a source which violates A2 is safe |
| `loss-and-replacements` | Exit status 1 in all 6 runs | By design; see [below](#drops-and-the-loss-of-all-nodes) |
| `copy-large-row-timeout` at fec2aff6 and f2295cda, `import-tail-oom` at 058cb4cb | The setup times out before a partition copy starts | Their setup condition; see [below](#a-setup-that-counts-log-segments) |

## Drops and the loss of all nodes

The checker reports every 404 between the loss of all nodes and `metadata restore`, and every checkpoint within the [documented limit](../../docs/guarantees.md#limits) for drops and `$out` on DocumentDB.
A separate tracer assigns a cause to each report, and checks those checkpoints for early answers. It found no report without a cause and no early answer.

| Commit | Seed | Checkpoints | Answers | Reports of rows that a drop or `$out` had removed | 404 before the restore |
|---|---|---|---|---|---|
| fec2aff6 | 1 | 11,729 | 3,290 | 61 | 2,888 |
| fec2aff6 | 2 | 11,572 | 3,189 | 0 | 2,195 |
| fec2aff6 | 3 | 11,282 | 3,254 | 44 | 2,148 |
| 058cb4cb | 1 | 14,597 | 3,686 | 35 | 2,267 |
| f2295cda | 1 | 14,193 | 2,886 | 50 | 2,036 |

The driver deleted the history of the first run, also with seed 1, so its 30 reports of P2 and 1,833 error responses were not traced. They have the same three codes as those above.

## A setup that counts log segments

Both scripts wait until each node has exactly one log segment that starts at index 0. They assume that it is the metadata's, so that the stream's log has been purged and an emptied node must copy partitions.

In the failed runs, the metadata's leader changed during the first start. A change of term closes a segment, which is then purged. A listing from a repeated failure shows the metadata's log starting at index 8 and the stream's at 0.
The condition therefore held too early, and the emptied node correctly replayed the stream's log instead of copying.

The first guess was that 0.6 purges the metadata's log earlier, which was wrong. In alternating starts of three nodes under this load, the metadata's first segment was closed in 3 of 8 with 0.5.0 (06f8aff) and in 5 of 8 at 058cb4cb.
That sample is too small to compare the rates, and no start on an idle machine was measured.

Copies that count only the streams' segments pass, and their trigger fires. The large rows were copied in 73 s without a failed session, as in the control. The other copy lasted 116 s, and all 2.5 million operations were written during it.

## Triggers that depend on the service's commands

Two proxies wait for a particular command, and both still fire. `out-and-rename-answered-early` replaced the collection during the delayed reply in 6 of 6 rounds at both commits,
and `drop-after-source-empty-check` dropped its collection at the listing after the count.
