# Five faults in the fix that gave each version its own audience

- **Found by** an independent model tester, who was asked to break that fix.
- **Symptom.**
  1. A claim that was required during a migration was dropped by a later deployment without options.
  2. `metadata restore` accepted an audience again that was removed during a migration.
  3. An `abort` whose return to the old audience was held discarded the rules nevertheless, so no token was accepted.
  4. An `abort` after a corrected deployment kept the new audience with the old rules, with the same effect.
  5. A migration that began on 0.4.0 still opened the old rules to its added audience.
- **Cause.** A token must satisfy the rule set's policy and its version's. Defaults, `abort` and restores took the version's alone, which can be the wider one (1, 2).
  The record that lets `abort` undo a change did not live as long as the rules that the change came with (3, 4). Nothing gave existing versions their policy (5).
- **Fix.** A change without rules restricts every version once it is final, and defaults and restores use the intersection. A change with rules stays undoable until
  those rules or their replacement are active, and its reversal is not held for users whom the active version refuses anyway. The coordinator records the missing
  policies when the cluster reaches level 5.
- **Tests.** `DeploymentSequenceTest.keepsAudienceRemovedThatWasRemovedDuringAMigration` and `restoresReplacedAudienceWithTheActiveRules` failed without the fix.
  `recordsAudiencesOfMigrationThatBeganBelowLevel5` tests the new method for 5.
- **Cost.** An `abort` of rules with a new audience refuses that audience's users without a hold.
