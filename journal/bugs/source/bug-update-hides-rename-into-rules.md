# On DocumentDB, updates hid a rename into the rules from an answer

- **Found by** `RandomRoundTest`, in 5 of 8,000 runs. Release 0.5.0 has the fault too, by reading.
- **Symptom.** A collection was renamed to a replicated name, and a client requested a checkpoint. Every document was then updated or deleted before the stream scanned the collection.
  The answer named a checkpoint that lacked those documents.
- **Cause.** The answer waits for the scan, but names the request's own bump. The events had repaired the index after that bump, so the scan found no difference and started no re-snapshot.
- **Fix.** Each write in a range that awaits its scan marks all earlier checkpoints as incomplete. The stream discards their requests when it would answer them, and the gateway repeats them.
  Later marks do not apply to a repetition, because a series of new collections would then stop all answers.
- **A first fix was too narrow.** It marked only updates and deletes of keys that the index lacked. An independent model tester got early answers with a `$out` of the same key, and with a key that an insert had indexed before the rename.
- **Rejected.** A re-snapshot at such an event: it is ordinary for a document that the rules exclude. Answering with a later checkpoint: gateways take an answer as proof that all lower ones were checked.
- **Test.** `UnreportedChangeTest.answersAfterRenameIntoRulesIfWriteOfEveryDocumentPrecedesScan` fails for every seed without the fix.
- **Cost.** Such a request waits about a second longer, after a scan for which it has waited anyway.
