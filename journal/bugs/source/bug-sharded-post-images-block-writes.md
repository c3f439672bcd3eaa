# Enabling post-images on a sharded collection blocked the application's writes

- **Found by** an independent model tester.
- **Symptom.** With one transaction of 20 s open, an unrelated insert took 21 s, and 154 short transactions were aborted.
- **Cause.** The source shards ignore the `maxTimeMS` of `collMod`, and every write queues behind its request for the exclusive lock.
- **Fix.** The service sends `collMod` only after the transactions that `$currentOp` lists have ended. If they outlast 500 ms, it reports `POST_IMAGES_PENDING` and tries again.
- **Test.** `ShardedSourceIT.enablesNoPostImagesWhileEarlierTransactionIsOpen` failed without the fix.
- **Cost.** A long transaction on any collection postpones the change, because MongoDB does not report a transaction's collections.
- **A regression.** Each retry first waited for the transactions of its own time, so a second model tester stopped all confirmations with overlapping transactions in another database. Retries now wait only for those of the first attempt. `enablesPostImagesAlthoughTransactionsOfAnotherCollectionOverlap` failed without that.
- **Limit.** A long transaction that begins between the first listing and the lock request still blocks the writes.
