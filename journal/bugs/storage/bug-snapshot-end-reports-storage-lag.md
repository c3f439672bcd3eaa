# The end of an ordinary snapshot was reported as `STORAGE_LAGGING`

- **Found by** an independent model tester.
- **Symptom.** At the end of a re-snapshot, the status replaced its reason with `STORAGE_LAGGING`, for a lag of 57 ms and 152 bytes, and advised more storage nodes.
- **Cause.** A stream keeps its snapshot state until storage has applied the last entry. `StatusReporter` described every such wait as a lag.
- **Fix.** The snapshot's reason stays, unless a partition has no live copy or the lag pauses changes (4 s or 512 MiB).
- **Test.** `StatusReporterTest` failed without the fix.
- **Cost.** None. The state is unchanged.
