# A client that skips a change of rules shows rows of both versions (open)

- **Found by** an independent model tester; see [partial checkpoints](../../gateway/partial-checkpoints.md).
- **Symptom.** With partial checkpoints, an SDK with an unconfirmed edit skips the whole checkpoint that changes its rules. It later applies a partial one, and mixes both versions until the next whole one.
- **Test.** `PartialCheckpointTest.mixesNoRulesIfClientSkipsChangeOfRulesBecauseOfUnconfirmedEdit` is the expected failure.

A review by a model proposed to send a user's next answer after a change of rules only in a whole checkpoint. That is already so, and does not help. Nothing was built; this is the argument.

1. A partial checkpoint never records a write checkpoint, so the SDK applies one only after it has *received* a whole checkpoint W that covers its edit.
2. It *applies* W only if it also has the HTTP response to its checkpoint request before the next announcement. That response takes another connection, often through another node.
3. So the bug needs a W that was received and skipped, and a response that arrives afterwards. The client sends nothing in either case, and its positions are the same at a reconnect.
4. Any whole checkpoint can be skipped because of an edit that is not uploaded yet, and the response for that edit can be late again. No number of whole checkpoints therefore proves that one was applied.

The only sound rule is to send no partial checkpoint ever again to a client whose rules have changed. A delay after each answer would make the bug rarer, but no bound on a response's delay exists.
