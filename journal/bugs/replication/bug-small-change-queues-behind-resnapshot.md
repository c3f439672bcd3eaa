# A change in place queued behind another stream's re-snapshot

- **Found by** an independent model tester.
- **Symptom.** With a scan rate limit, a change of 0.3 MB confirmed nothing for over 90 s.
- **Cause.** Workers ordered small and large re-snapshots alike, by waiting time, so each chunk of the small one waited for up to 128 reads of the large one.
- **Fix.** `ReadPlanner` starts immediate reads first.
- **Tests.** `ReadPlannerTest` failed without the fix.
- **Cost.** A large re-snapshot waits for the small ones.
