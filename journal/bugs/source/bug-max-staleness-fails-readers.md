# A low `maxStalenessSeconds` started a node whose reader could not work

- **Found by** an independent model tester, by reading.
- **Symptom.** The node accepted `maxStalenessSeconds=30` in the source's URI.
- **Cause.** The driver requires 90 s, and 10 s more than the heartbeat interval, but checks that only when it selects a member for a reader.
- **Fix.** `ClientSettings` applies the same limit at the start and gives `SOURCE_SETTINGS_INVALID`.
- **Test.** The three cases of `UriOptionsIT.refusesMaxStalenessBelowDriverMinimum` failed without the fix. A cursor opens at each limit.
- **Cost.** Such a URI is refused even for a source that is no replica set, where the driver may ignore the option.
