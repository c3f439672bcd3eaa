# A reader split and joined its cursor without end

- **Found by** an independent model tester.
- **Symptom.** After an outage with 300,000 replicated inserts and then 5,000,000 others, no edit was confirmed in 200 s.
- **Cause.** The backlog of an outage has no sentinel event, so every reopen starts it again. The reader split during the first part, and joined during the
  second, where it received no events. By reading, the return to a preferred member that keeps failing could loop in the same way.
- **Fix.** A reader joins only at a new sentinel event, and returns to a member on which it failed only after one. A cursor also stays monitored until then, which
  saves the timeout and the repeated backlog after each reopen.
- **Tests.** `SplitPolicyTest.staysSplitUntilBacklogEndsWithNewSentinelEvent` and `MemberSelectorTest` failed with the earlier conditions put back. In one run, the tester's case
  was confirmed after 68 s, with one split.
- **Cost.** Four server cursors skip the rest of a backlog instead of one. The split still repeats the backlog once.
