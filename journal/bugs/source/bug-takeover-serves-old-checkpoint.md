# A cluster that took its source back served its old checkpoint

- **Found by** an independent model tester.
- **Symptom.** Cluster B replaced cluster A and confirmed an edit. After `cluster take-over` on A, clients got A's checkpoint from before B until the re-snapshot ended, which reverted the edit.
- **Cause.** The takeover raised the counter above the other owner's, but left the lower bound of admission unchanged.
- **Fix.** A takeover from another owner raises each rule set's lower bound to the start of the new epoch, in the same update of the metadata.
- **Test.** `SourceOwnershipTest.withholdsEarlierCheckpointsOnlyAfterTakeoverFromAnotherOwner`. Both variants of the tester's script pass.
- **Cost.** Clients, which the displaced cluster was refusing, get no checkpoint until the re-snapshot is published.
- **Second case.** If A was stopped throughout and B's sentinel is deleted, A sees only a deleted sentinel, after which it served its last checkpoint.
  In one run of a second tester, cleared clients got that checkpoint.
- **Second fix.** A cluster whose [first comparison](../../source/metadata-generations.md) finds no intact sentinel raises the same lower bounds before its repair. Clients that connect then wait for the re-snapshot,
  also if nobody took over. `OutdatedMetadataIT.servesNoOldCheckpointAfterTakeoverAndDeletionOfSentinelWhileStopped` tests it.
