# A spool served the events of a copy once a later connection was verified

Found by an independent model tester, in [the verification of connections](../source/bug-node-routed-to-copy.md).

**Symptom.** One node reached a copy of the database for 15 s while its peers reached nothing. Once all routes led to the original, a client completed a checkpoint
with a row that only the copy had. A false `SENTINEL_DAMAGED` and a re-snapshot followed.

**Cause.** One flag withheld the unverified events, and the verification of any later connection cleared it, as did a restart. The writer also kept the counter and
the offset of its barriers in the copy, so the original looked restored.

**Fix.** `ProvisionalSegments` now marks what a running spool records through an unverified connection too. The reader reopens its cursor first, so that no segment
has events of both kinds. Unless a connection to that same database is verified, the spool deletes the marked segments and restarts from the earlier ones.
The writer keeps no counter or offset from such a connection.

**Tests.** `ProvisionalSpoolTest.servesEventsOfUndecidedConnectionOnlyIfSameGenerationIsVerified` and `deletesEventsOfUndecidedConnectionAfterRestart`;
`SentinelUpdaterTest.ignoresCounterAndOffsetOfUnverifiedConnection`.

**Cost.** None after an election whose first verification succeeds, and one reopened cursor otherwise. The deletion at every reconnection [caused re-snapshots](bug-second-source-restart-deletes-spool.md).
