# A one-node cluster lost the synced end of its metadata silently

- **Found by** a model's review of the [torn tail rule](bug-flipped-bit-truncates-log.md).
- **Symptom.** After its disk had cut or zeroed the end of the metadata's log, a single node started without confirmed commands and reported nothing.
- **Cause.** `LogInspector` took any such end for a torn tail. If the state was ahead of an unpurged log, it reset the state and replayed the shorter log.
- **Fix.** A sole voter syncs an entry before it applies it. So its log must reach both the flushed state and the node's copy of the metadata, which is stored
  after every change. Otherwise the node keeps its files and stops with `LOG_FAILED`. A stream needs no such rule: it replays the lost entries from the source, or is rebuilt.
- **Tests.** `DamagedFilesTest.soleVoterKeepsLogThatEndsBeforeItsState` and `TruncatedMetadataLogTest`.
- **Cost.** A one-node cluster can refuse a backup that was copied file by file while it ran. [Moving two files away](../../../service/cluster/README.md#the-restart-rule-i9) accepts the loss.

## What the disk cannot show

| Execution A | Execution B |
|---|---|
| The node writes entry N, and loses power before the sync. It has confirmed nothing | The node syncs and confirms entry N, and loses power before it has stored the copy. The disk then loses entry N |

Both leave a log, a state and a copy that end at or before N - 1, and there is no other node to ask. The node must start after A, so it starts after B.
The same holds if the whole disk returns to an earlier time. Storing the copy before the confirmation would only move the problem to the loss of both writes.

That argument ignored the source, which can be asked. Since 0.6.0 [the sentinel counts the deployments](../../source/metadata-generations.md), so the node starts after B but holds its rule sets.
The test that expected the log itself to refuse is now `TruncatedMetadataLogTest.soleVoterHasLowerGenerationAfterItsLogStateAndCopyLoseDeployment`, and
`OutdatedMetadataIT.servesNoRevokedRowAfterOnlyNodeLosesDeployment` shows the hold. Lost commands that change no rules, such as a pause or a drain, are still undone silently (`GenerationGuardTest.reportsPauseThatMetadataHasLost`, expected to fail).
