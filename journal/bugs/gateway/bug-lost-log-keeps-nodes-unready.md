# A lost stream that awaited the operator kept every node unready

- **Found by** an independent model tester, who was asked to break the fix that keeps a loss from changing anyone's rules.
- **Symptom.** The old stream was lost at `set --percent 50`. After a restart, the readiness probe of every node stayed 503, and status had only a warning.
- **Cause.** A starting node waits until its logs have caught up, which a lost log never does. Before that fix, such a stream was always deleted soon.
- **Fix.** Lost logs do not count. `RuleSetConditions` reports the waiting users as critical, with the two commands that help. It also reports a version whose
  audience or claim contradicts that of its rule set.
- **Tests.** `NodeReporterTest.isNotReadyUntilAssignedLogIsDeletedOrLost` failed without the fix. `RuleSetConditionsTest` covers the new class.
- **Cost.** None.
