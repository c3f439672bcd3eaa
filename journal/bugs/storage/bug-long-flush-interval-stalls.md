# A long flush interval stalled a healthy cluster

- **Found by** an independent model tester.
- **Symptom.** With `storage.flush_interval: 5m`, twelve streams and a small heap, confirmations stopped with `STORAGE_LAGGING` in one of four runs.
- **Cause.** The new limit on retained log entries exempts only the last 30 to 60 s, and storage did not flush earlier for it.
- **Fix.** A store with over 1,000 unflushed entries flushes after at most 15 s.
- **Test.** `StoreMaintenanceTest.flushesManySmallEntriesBeforeLongInterval` failed without the fix.
- **Cost.** None with the default interval.
