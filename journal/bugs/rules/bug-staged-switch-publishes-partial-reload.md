# A staged switch published a half-loaded collection

- **Found by** an independent model tester, before the release.
- **Symptom.** A deployment moved a table to another collection, whose reload began during the staged scan. After the switch, a client fell from 2,000 rows to about 1,270.
- **Cause.** The staged wait had been deleted, because repeated drops could hold it for six hours, and because no client seemed to have rows of such a collection. A client has the rows of a moved table.
- **Fix.** `StagedReloadWait` withholds the scan's completion, on the [reload timer](../../replication/reload-timer.md). Once a wait has delayed the completion, that timer is never reset, so repeated drops delay the switch by 30 s in total.
- **Rejected, by reading.** A reset after each completion, which a job's next drop can follow before the switch. No reset at all, with which drops during a long scan would use up the bound.
- **Tests.** `StagedRulesTest.completesOnlyAfterTheReloadOfAStagedCollection`, `waitsForAReloadThatBeginsAfterTheDecisionToSwitch`, `waitsForAReloadAfterASeriesOfDropsThatDelayedNothing` and `completesAndAnswersWhileAStagedCollectionIsDroppedEveryTwoSeconds`.
- **Cost.** Inserts after a drop, or on DocumentDB after a rename over the collection, delay the switch for 30 s, or up to `max_reload_wait` at 1,000 a second.
- **Limits.** A load whose drop preceded the staging gets no wait. A new leader starts a new timer. After a bound or `stream end-reload-wait`, that leader waits for no further reload in this staging.
