# Status misled during and after a node's failure

## A far too short "Resumable for", and a false `STREAM_POSITION_EXPIRING`

- **Found by** a model tester: pause a stream under steady writes, kill its leader's node, and start it again. The figure was up to 11 times too low for 40 s.
- **Cause.** The write rate was that of all bytes that a spool synced. An earlier fix kept a restart's catch-up out of the average, but reported it while it lasted, and covered
  neither a spool that becomes a reader nor one that resumes. Status takes the highest rate of the readers.
- **Fix.** `WriteRate` counts only segments that had reached a recent counter. It replaces the earlier rule.
- **Rejected.** The lowest rate of the readers would leave each spool's own figure and metric wrong. A median reports 0 for a backend that writes in batches.
- **Test.** `IngestScenarioTest.keepsWriteRateWhileReaderFailsAndReturns` failed without the fix. On a local cluster with 750 kB/s and an outage of 35 s, the figure fell to 54% of its
  steady value before the fix, and stays within 3% after it.

## `NO_QUORUM` on a node that has just resumed

- **Cause.** After a pause of the process, its timeouts fire before it reads the answers in its sockets. A status that was being collected then blamed the peers:
  in 3 of 6 freezes of 1 to 15 s it had `NO_QUORUM` or `NODE_UNREACHABLE`, and after the fix in none of 6.
- **Fix.** The heartbeat timer notices that it is overdue, and status is collected again one heartbeat timeout later. The failure detector itself is unchanged, because evictions depend on it.
- **Tests.** `StatusCollectorTest` and `ClusterNodeTest.reportsRecoveryAfterItsTimersWerePaused`. A test with one real freeze passed without the fix too, and was dropped.

## A restore at new addresses

- **Symptom.** All nodes waited with "start a majority", because the conflict of addresses was checked only at the registration, which needs that majority.
- **Fix.** A node that finds no quorum compares its address with its own copy of the metadata, and stops with `NODE_ID_CONFLICT` and the remedy.
- **Test.** `ClusterNodeTest.namesRegisteredAddressWhenAllNodesAreRestoredAtOtherAddresses` failed without the fix.
