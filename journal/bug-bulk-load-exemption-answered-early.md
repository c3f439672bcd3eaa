# On DocumentDB, a rename that was followed by 1,000 inserts was answered early

Found by an independent model tester.

**Symptom.** A collection of 100 documents was renamed to a replicated name, and 40,000 documents were imported into it. A request was answered with none of the 100 rows.

**Cause.** `AnswerGate` skipped the wait for a new collection's scan if its inserts outnumbered the documents that were estimated to remain. Inserts after the estimate counted too.

**Fix.** The exemption is removed. Exact counts would not be sound either: before the first listing, a rename can replace the inserted documents with others that have the same keys.

**Test.** `UnreportedChangeTest.answersAfterRenameIntoRulesAndBulkLoad`. It replaces `answersDuringScanOfBulkLoad`, which required the exemption.

**Cost.** On DocumentDB, all confirmations of a stream wait for the scan of a collection that a bulk load creates.
