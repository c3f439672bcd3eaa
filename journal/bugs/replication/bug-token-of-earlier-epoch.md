# A moved source got the previous server's token

Found by an independent model tester.

**Symptom.** After `cluster move-source` to a server with a shorter log, every stream stayed `stalled` with `BARRIER_TIMEOUT`, and no reader received
events. `stream resnapshot` revived one stream, but no reader.

**Cause.** A token was discarded only when the source refused it. The new server accepted it as a position in its future and delivered nothing.

**Fix.** No stream can resume across a change of the epoch, so the epoch decides. A reader discards a token of an earlier epoch, and takes none from its
spool. A stream with such a position re-snapshots once it has received no event for `stall_timeout`. Until then it follows its cursor, which usually names the damage more precisely.
A timeout alone never discards a token.

**Test.** `IngestLivenessTest.dropsSilentTokensOnlyForLaterEpoch`. The tester's reproductions for a moved and a rebuilt source passed.

A source that is [rebuilt with an exact copy of the sentinel](../source/bug-rebuild-keeps-sentinel.md) needed another fix.

**Cost.** The re-snapshot starts up to `stall_timeout` after the move.
