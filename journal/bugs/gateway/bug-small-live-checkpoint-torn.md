# A partial checkpoint tore a small live transaction

Found by an independent model tester.

**Symptom.** A transaction of 200 bytes inserted an urgent order and the membership that grants its site. The SDK committed the order without the site, in 10 of 10 tries.

**Cause.** Small checkpoints were whole only as a side effect: a partial checkpoint was deleted if it shared a write with the whole one. A transfer writes before each storage read, and a newly
granted bucket always needs one.

**Fix.** `PartialCheckpoints` allows neither a partial checkpoint nor an interruption in a live checkpoint until its lines, with the next one, have 32 KiB. The announced counts would not do, because they say nothing about bytes.

**Test.** `PartialCheckpointTest.sendsSmallCheckpointWholeIfItNeedsStorageRead` failed without the fix. `sendsUrgentRowOfLiveCheckpointBeforeLargeRowFromStorage` checks that a large row does not delay the urgent one.

**Cost.** In a large live checkpoint, the urgent rows can wait for the first page from storage.

## The same write, uncompressed

The tester also saw a live checkpoint of 2.95 MB in 100 buckets arrive uncompressed. The transfer wrote every 64 KiB, and the connection compared each write with its threshold of 128 KiB.
Such a write now marks the transfer as a download. `SendBudgetTest.sendsLargeLiveCheckpointOfSmallBucketsAsDownload` failed without that.
