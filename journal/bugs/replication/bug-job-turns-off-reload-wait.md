# A job that kept dropping one collection turned off the reload wait for all

- **Found by** a review by a model.
- **Symptom.** After a wait had reached its bound, each further drop kept waits off. A nightly reload of another collection was then published in parts for as long as the job ran.
- **Cause.** The 10 s without a drop had to hold for the whole stream.
- **Fix.** From 10 s after its next checkpoint, the stream waits again for a collection that its polls have listed for 10 s. If such a wait reaches a bound too, the earlier rule applies, so a job that drops old collections in turn cannot repeat the stall.
- **Options.** Exempting the names in the ended wait was rejected by reading: a job with new names would always cause a second wait.
- **Tests.** `ReloadTest.*WhileJobKeepsDroppingAnotherCollection` and `reachesBoundAtMostTwiceWhileJobDropsOldCollectionsInTurn`.
- **Cost.** A job whose collections live for over 10 s can stop confirmations for 30 s twice instead of once, and once more for each new leader, which knows neither the ages nor the second bound.
