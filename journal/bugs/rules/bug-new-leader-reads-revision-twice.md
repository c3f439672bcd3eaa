# A restarting leader could take a committed change of rules for a lost one

- **Found by** an independent model tester, by reading. **It was not reproduced, and no test shows it.**
- **Cause.** `StreamMember` chose the rules from the applied state, and `StreamLeader` read that state twice more. A leader that fails can leave a change of rules in flight. If that commits between the reads, the next leader logs the earlier revision with `RULES_CHANGE_LOST` and scans everything.
- **Fix.** The state is read once. If an entry commits later, the hash chain rejects the new leader's first entry and it restarts, as it does after any other late entry.
- **Cost.** None.
