# Status was healthy while a node's disk blocked every write

- **Found by** an independent model tester.
- **Symptom.** With the file system of one node frozen, `problems` stayed empty. The stop of a second node, which that allows, ended the service.
- **Cause.** Heartbeats need no disk, and `recoveringLogCount` covers only a log's start.
- **Fix.** Each node syncs one byte every 2 s (`DiskProbe`), and status reports `NODE_RECOVERING` while such a write has blocked for 10 s.
  Earlier releases can decode that code.
- **Tests.** `NodeConditionsTest.reportsDiskWhoseWriteHasBlockedForTenSeconds` failed without the fix. `DiskProbeTest` covers the probe.
- **Cost.** One synced write every 2 s. The node is replaced only after the operator has stopped it.
