# Deploying rolled-back rules did nothing

- **Found by** an independent model tester.
- **Symptom.** The command printed "Unchanged" and exited with 0 while all users stayed on the old version. `--accept-row-loss` did not release a held migration
  of the same rules, the plan hid a change of audience, and the command exited with 0 if its migration was aborted meanwhile.
- **Cause.** Only the rules were compared, without the version's state or the options.
- **Fix.** A rolled-back version matches no deployment, and the other three cases are handled. `--migrate` with the serving rules still changes nothing, because a
  pipeline that always passes it would otherwise make every client download again at each run. The page on dictionaries now says that the rules must change.
- **Tests.** `DeploymentSequenceTest.migratesToRolledBackRulesThatAreDeployedAgain`, `releasesHeldMigration*`, `plansChangeOfAudience*` and
  `EarlierReleaseTest.deploymentFailsIfItsMigrationIsAborted` failed without the fix.
- **Cost.** A pipeline that deploys its file again after a rollback now repeats the migration.
