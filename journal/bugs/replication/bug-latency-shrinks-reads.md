# A fixed latency reduced every read of a scan to 32 documents

Found by an independent model tester.

**Symptom.** On an overloaded machine, scans slowed to between 25 and 90 documents a second, so a change in place held confirmations far beyond 2 s.

**Cause.** `ReadThrottle` scaled each read to take 500 ms, as if its duration were proportional to its size. With a latency above that, every read shrank to the
minimum and took as long as before. That gives the observed rates, but the overloaded run itself was not repeated.

**Fix.** A read may take 500 ms longer than the collection's fastest one. A read of the minimum size measures that latency anew.

**Tests.** `ReadThrottleTest.reachesChunkSizeDespiteFixedLatency` and `limitsReadWhoseDurationGrowsWithDocumentCount`.

**Cost.** On a source whose time does grow with the size, a read has up to 64 more documents. Each step of a change in place still pays the latency.
