# A rollback that met a staged switch scanned a large collection in place

- **Found by** an independent model tester.
- **Symptom.** `rules migrate rollback` arrived between the decision to switch and the first new checkpoint. It ran in place, and confirmations waited 16 s for the scan of the added collection.
- **Cause.** The planner measured the change from the published revision, and each leader measures it from its own, which was the switched one.
- **Fix.** The planner estimates the collections that differ from any revision in the stream's record. The holds still compare with the published one.
- **Tests.** `StagedRulesIT.stagesARollbackThatMeetsTheSwitch`. It cannot force the race: a run that misses the switch tests an ordinary rollback.
- **Cost.** While a change is in progress, a plan lists the collections once more for each revision.
