# The resync of a secondary made a reader discard its position

- **Found by** an independent model tester.
- **Symptom.** A secondary was resynced while a stream of a one-node cluster was paused. The spool had a gap, and the stream re-snapshotted once the oplog had passed it.
- **Cause.** The member accepts a token from its initial sync but has no post-images for it. A sentinel event without one counted as a lost position, although the other members held it.
- **Fix.** That event counts as a refusal of the token, so the cursor tries every other member first. A batch that also reports a drop, a rename or an invalidation is delivered as before.
- **Test.** `MissingSentinelImageIT`.
- **Cost.** If no member has the post-image, the re-snapshot starts after one reopen for each member.
  If a secondary is also under `fsyncLock`, the next confirmation took 15 to 24 s in three runs, against 0.3 to 0.6 s before the fix. No data was wrong. According to the code, that member
  accepts the token and delivers nothing, so it counts as refusing only once it is stale, after 10 s. With that member unlocked or stopped, the confirmation took at most 1.2 s.
- **What remains.** If such a member delivers an update without a post-image in an earlier batch than the sentinel event, that collection is scanned again.
- **Still open.** The wait for a locked secondary starts at the first refusal, however long that member has been behind. No fix was attempted.
  `MemberSelectorTest.losesPositionWithoutWaitForSecondaryThatStoppedReplicatingEarlier` is expected to fail.
