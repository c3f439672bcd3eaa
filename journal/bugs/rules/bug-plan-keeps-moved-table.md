# The plan listed a table as kept that clients downloaded again

- **Found by** an independent model tester.
- **Symptom.** A query moved into another sync stream with the same condition on the user. Every client downloaded its table, which the plan listed as kept.
- **Cause.** Only a table in a new prefix counted as resent.
- **Fix.** A table is resent if one of its queries fills a prefix that it did not fill before.
- **Tests.** `ChangeScopeTest`.
- **Cost.** None.
