# A refused node verified itself once its peers had failed

- **Found by** an independent model tester, by reading.
- **Symptom.** A node reached a copy and was refused. When all other replicators counted as failed, it accepted the copy.
- **Cause.** [Failed nodes do not vote](bug-refused-nodes-block-verification.md), so its own vote was the majority.
- **Fix.** A refusal ends only if a peer finds the node's marker.
- **Test.** `SentinelServiceTest.keepsRefusalWhenContradictingNodesFail`.
- **Cost.** A refused node without other replicators needs a restart after its route is corrected. The refusal is not stored, so a restart without that correction accepts the copy.
