# A stale secondary prevented a re-snapshot

Found by an independent model tester.

**Symptom.** The primary no longer held the stream's position, and one secondary was locked with `fsyncLock`. The stream neither continued nor re-snapshotted.

**Cause.** A position counts as lost once every reachable member has refused its token. The locked member still had that part of the oplog, so it accepted
each cursor and delivered nothing new.

**Fix.** A lagging member whose cursor is reopened with the same token, 10 s or more after the first refusal, counts as refusing. A member that delivers
new sentinel events changes the token, and one that is current is still awaited.

**Test.** `MemberSelectorTest.losesPositionWithoutRefusalOfSecondaryOnlyIfThatLags`.

**Cost.** If only a lagging member holds the position and needs over 10 s to deliver the next sentinel event, the stream re-snapshots.
