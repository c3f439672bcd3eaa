# A damaged file beside the Raft log caused a crash loop

**Found by** an independent model tester. With a truncated `term-gaps`, a zeroed `manifest`, or a flipped bit in `manifest` or `raft-meta.conf`,
a node exited at every start or never rejoined its group.

**Cause.** The files had no checksum, and some were read outside the inspection.

**Fix.** `manifest` and `term-gaps` have a checksum in a JSON field, which earlier releases ignore. A damaged manifest is a damaged log. Damaged
term gaps load as incomplete evidence, never as none. `raft-meta.conf` is parsed completely, compared with the log's entry at its index, and restored from the log.

**Test.** `DamagedFilesTest.memberRejoinsWithCorruptedFile`, which fails without the fix.

**Cost.** One JSON field. A file of an earlier release has no checksum until it is written again.
