# The writer installed a reported epoch in a copy

- **Found by** an independent model tester, by reading.
- **Symptom.** A stream reported a damaged sentinel while the writer's new sockets reached a copy. The writer repaired the copy's sentinel, which then matched all its bumps.
- **Cause.** The writer [repeated its verification](bug-new-sockets-reach-copy.md) only if it had found the damage itself.
- **Fix.** It repeats the verification before each write of a repair. A check in `reportDamage` would test the sockets of the stream's node, not the writer's.
- **Test.** `SentinelServiceTest.installsNoReportedEpochInCopyThatOnlyNewSocketsReach`.
- **Cost.** One more marker for each repair.
