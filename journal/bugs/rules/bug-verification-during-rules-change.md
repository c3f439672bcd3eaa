# `verify` reported false differences after a change in place

- **Found by** an independent model tester.
- **Symptom.** Rules with a new filter were deployed during `verify`, which then listed rows as missing.
- **Cause.** The comparison excludes rows with an operation. A later insert that only the earlier rules select has none.
- **Fix.** The verification fails, without differences, if the stream's revision has changed.
- **Test.** `SourceComparisonTest.reportsNoDifferenceIfRulesChangeDuringScan` failed without the fix.
- **Cost.** The operator repeats the command.
