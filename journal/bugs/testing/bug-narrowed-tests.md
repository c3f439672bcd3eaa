# Five tests had been narrowed after they failed

An independent model tester listed them. Each case runs again. None showed a fault of the service.

| Case | Why it had failed | Now |
|---|---|---|
| A restore under an idle stream, to a backup of 30 s (c5093348) | It required a new epoch, and with spools 56 of 60 seeds get none. The readers' bumps pass the few undone counters before the stream's barrier, so the counter needs no repair. The stream re-snapshots once, and the checker accepts every ID | `raisesCheckpointsWhenRestoreUndoesFewBumps` requires the re-snapshot, its operations and higher IDs. The case of five minutes still requires the new epoch |
| A restore between two streams | One of 60 seeds had ended its re-snapshot 1.5 s late. That no longer occurs in 60 seeds, with or without spools, and its cause was not found | All of `InterleavingTest` runs with ten seeds instead of one. Its limits are unchanged |
| A truncation while every probe fails (ef4470d9) | It allowed no event but the re-snapshot's, and the stream correctly reports `KEY_PROBE_FAILING` | `removesDocumentThatOutOmittedBeforeNextCheckpointWithoutProbe` requires all three events |
| Chained secondaries (7a975e61) | The cases pause one secondary and expect the other to stay current, which a chained one cannot | The fixture allows chaining and sets each secondary's upstream. `SecondaryCursorIT` stalls the upstream of a chained one, and requires both readers to move to the primary and back with each event once |
| A restore of all members that loses a change of rows (61eb7652) | The client holds operations that no log has any more. The [documented](../../../docs/guarantees.md) remedy is a checksum failure and a new download, which the model client lacked | `RecoveryIT` runs both changes. It allows one checksum failure if rows changed, and none otherwise. The client must then have the source's rows |
