# A restart on a full disk deleted the Raft log

**Found by** two independent model testers. Another program kept the disks full while a supervisor restarted the nodes. Each node logged
"Discarding the damaged log", and the metadata was lost for good. A single node never started again, because its term file was empty.

**Cause.** `LogInspector` took every `IOException` for damage, and reading the term through Ratis writes a lock file. Separately, Ratis renames
its temporary file over `raft-meta` or `raft-meta.conf` even if the write has failed.

**Fix.** Only a `DamagedFileException` discards a log, and it is thrown only for bytes that were read without an error. The term is read and
written without Ratis. Ratis can still empty its two files while it runs, so both states are now valid. A missing term is what an old disk
has, and the restart rule supplies it. The entry of a failed configuration write has not been applied, so it is still in the log. The directory's
lock is checked before any truncation.

**Test.** `DamagedFilesTest.keepsLogAfterIoError` and `soleVoterRestartsWithEmptyFile`, which fail without the fix.

**Cost.** A sector that always fails to read now stops the node at every start, until an operator empties its disk. No format changes.
