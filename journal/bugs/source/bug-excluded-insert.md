# `$out` went unnoticed if the key that it kept was now outside the rules

- **Found by** an independent model tester.
- **Symptom.** On the DocumentDB simulator, `$out` closed one order and removed another. With a rule for open orders, the answered checkpoint still had the removed one.
- **Cause.** A stream detects `$out` by the insert of a key that it has. The spool sent an insert that the rules exclude as a delete.
- **Fix.** `StreamFilter` passes inserts unchanged. An event type for an insert without a body would be smaller, but would work only from feature level 5.
- **Test.** `StreamFilterTest.keepsInsertOfExcludedDocument`, which failed before the fix.
- **Cost.** Each stream receives and evaluates the inserts of its collections that it excludes. This was not measured. Updates still lose their bodies.
