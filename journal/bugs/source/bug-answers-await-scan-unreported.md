# On DocumentDB, answers waited for a scan while the status was healthy

Found by an independent model tester.

**Symptom.** After a leader change during the scan of a bulk-loaded collection, with `scan_bytes_per_second: 1MB`, a confirmation took 144 s. The stream was `streaming` and healthy.

**Cause.** Only the previous leader had the insert counts of the [exemption for bulk loads](bug-bulk-load-exemption-answered-early.md), and nothing reported the wait for a scan.

**Fix.** The wait is necessary, and now applies to every leader. After `stall_timeout` the stream is `stalled` with `COLLECTION_SCAN_PENDING`, which names the collection.
That stall stops no checkpoint. The scan still obeys `scan_bytes_per_second`, with which the operator protects the source.

**Test.** `UnreportedChangeTest.reportsScanThatDelaysCheckpoints`. Without `findScanStall` it fails for all ten seeds, at the missing stall.

**Cost.** As during any stall, a change of rules in place is refused.
