# A snapshot did not end while inserts with ascending keys outran its scan

Found by an independent model tester.

**Symptom.** In the simulation, a rescan of five documents lasted as long as a load that was twice as fast as the scan. No request was answered meanwhile.

**Cause.** A collection's last range has no upper bound, and only the background scan of a new collection on DocumentDB [read its tail early](../source/bug-bulk-load-exemption-answered-early.md).
That also stopped for good after 16 attempts.

**Fix.** Every scan reads the tail once the last range has yielded its estimated number of documents. Later inserts are then outside the pending ranges. After 16 attempts,
every 16th read is another.

**Test.** `UnreportedChangeTest.completesResnapshotDuringLoadThatIsFasterThanScan`.

**Cost.** A last range that exceeds its estimate takes one more query and one read that streams do not share. An attempt succeeds only if less than a chunk is inserted between those two.
