# A log without any configuration resumed as if all members had answered

**Found by** an independent model tester, by reading, and then shown in a test.

**Cause.** The inspection required a configuration only if `raft-meta.conf` was damaged. If the file was missing and the log's configuration entries
were purged, the member reported no voters. With the best log, that report left no member missing in the restart rule.

**Fix.** A log with entries and without a configuration is damaged: it is copied from the other voters, or the node stops.

**Test.** `DamagedFilesTest.refusesPurgedLogWithoutConfigurationFile`.

**Cost.** None.
