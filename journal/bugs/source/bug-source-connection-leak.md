# Timed-out writes exhausted the source's connections

- **Found by** an independent model tester.
- **Symptom.** While a replica set had no write majority, the service used up the primary's connections, so the returning secondary could not connect.
- **Cause.** The driver closes its socket at the read timeout, but MongoDB does not notice that while a command waits for a majority or a lock. Each retry
  occupied another connection.
- **Fix.** `PinnedSession` adds `maxTimeMS`, the read timeout plus 500 ms, to every write, query and listing. It also limits the wait for the write concern.
  The read timeout expires first, so a bump of unknown outcome still throws and is never taken for damage. A change stream's `aggregate` has no limit.
- **Tests.** `SentinelCollectionIT.leavesNoTimedOutWriteRunningOnServer` failed without the fix, both without a majority and under `fsyncLock`. In one run of the tester's
  case the primary had 34 connections before the outage and 37 at its end, where it had reached its limit of 200.
- **Cost.** None known. That Azure DocumentDB accepts `maxTimeMS` on writes is untested, like the rest of that source.
