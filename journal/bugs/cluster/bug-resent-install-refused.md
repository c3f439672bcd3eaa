# A resent request ended the transfer of a Raft snapshot during its installation

**Found by** an independent model tester, by reading, and then shown in a test.

**Cause.** The leader resends an unanswered request after 2 s. The follower's server is stopped while it installs a snapshot, so it refused the copy.
The leader took that for the end of the transfer, and its 60 s for keeping the entries after the snapshot began before the follower could read them.

**Fix.** The copy waits behind the installation and gets its result.

**Test.** `SnapshotTransferTest.resentInstallRequestWaitsForRunningInstallation`.

**Cost.** None.
