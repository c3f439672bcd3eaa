# One rule set's unreadable database kept the sentinel from being repaired

Found by an independent model tester.

**Symptom.** One rule set read a second database, for which the user had lost its role, or which DocumentDB refuses. After `cluster take-over` or `move-source`, no rule set confirmed an edit, and no printed remedy helped.

**Cause.** `DataLossGuard.prepareRepair` let the failure of one stream's listing abort the repair for all. [An earlier fix](bug-stalled-rule-set-blocks-repair.md) had covered only a stream without a leader.

**Fix.** A failure that needs an operator now makes that stream's first check pending, as a missing leader does. The stream is fenced, and scans nothing until its own leader has passed the check.
A transient failure still repeats the whole preparation.

**Test.** `DataLossGuardTest.repairsSentinelAlthoughOneStreamMayNotReadItsCollections` failed without the fix.

**Cost.** None.

**What remains.** After a move to DocumentDB, the rule set that read the other database confirms edits again only after both its corrected deployment and `rules migrate finish`, because its old stream stays stalled.
