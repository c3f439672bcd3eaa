# The reload wait stops confirmations for hours, or ends during a load

Found by independent model testers. The last two rows were known issues.

| Symptom | Cause | Test |
|---|---|---|
| Jobs that fill and drop collections with new names stop all confirmations | Inserts before a drop counted as a load, and the limit of drops was per name | `ReloadTest.answersEveryRequestWithinBoundWhileJobsKeepDropping` |
| So does a job that fills and drops one collection | Only drops between two different listings were counted | The same |
| With stream shards, 3 upserts a second after a drop do so | The shards' scores counted a document once for each shard | `ShardScenarioTest.endsWaitWithinBoundWhileUpsertsSlowlyRestoreDocumentsOfTwoShards`, with 5 a second |
| With stream shards, reloads in turn do so | Each shard reset its limits at a checkpoint that was not common | `publishesWithinBoundWhileShardsWaitForReloadsInTurn` |
| A collection that is dropped every 2 s holds a staged deployment | That wait had no limit of drops | `StagedRulesTest.completesAndAnswersWhileAStagedCollectionIsDroppedEveryTwoSeconds` |
| A load in one transaction empties the clients | The source's count includes uncommitted inserts, which looked like a rename | `ReloadTest.waitsForLoadInOneTransaction` |
| `mongorestore --preserveUUID` does so | A listing with the earlier identity overruled the drop's event | `waitsForLoadThatKeepsIdentityIfDropHasEvent` |
| A failover of the source ends the wait | The window of rates included the outage | `countsNoOutageOfSourceAsPauseOfLoad` |
| An idle application that inserts after a drop stops confirmations for up to 6 h | It had to insert twice the earlier rows | `replicatesPlainDropIfIdleApplicationStartsInserting` |
| After a lost position, a load of unselected documents is published in parts | Only restored keys counted | `waitsForLoadOfUnselectedDocumentsAfterLosingPosition` |

**Tests.** Each test of `ReloadTest` and `ShardScenarioTest` in the table failed on the classifier's code, the first in two of its three cases.
`answersWithinBoundWhileJobKeepsInsertingAfterDrops` and `replicatesPlainDropWhileApplicationKeepsInserting` passed on it, so they reproduce no row.

**Fix and cost.** [One timer](../../replication/reload-timer.md) replaces the classifier.

## What a second model tester found

- **A restore that includes the sentinel lost its extension.** `mongorestore` dropped the sentinel first, so the stream missed the collection's drop, took the new identity for a moved source, and published after 30 s.
  A source now counts as moved only if no postponed collection has kept its identity. `ReloadTest.waitsForFastLoadAfterLosingPositionIfAnotherCollectionHasKeptItsIdentity` failed without that.
- **Open: a job that keeps dropping one collection turns the wait off for all.** That is the price of one bound for the stream: a bound for each collection would let a series of new names stop confirmations again.
  The earlier design stopped all confirmations under such a job, which is worse. `waitsForReloadWhileJobKeepsDroppingAnotherCollection` is expected to fail.
