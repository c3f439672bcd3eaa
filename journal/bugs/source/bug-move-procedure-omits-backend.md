# The procedure for a move allowed early answers

- **Found by** an independent model tester.
- **Symptom.** The backend wrote to the new database while nodes still had the old address. They confirmed those edits from the old database.
- **Cause.** The runbook did not say when the backend may switch. The old database shows nothing of writes to another one, so no node can detect this.
- **Fix.** The runbook switches the backend after every node has the new address.
- **Test.** None. The tester's script passes if the nodes stop before the backend switches.
- **Cost.** Uploads wait for the restart of the nodes.
