# Routing steps starved the cutover

Found by an independent model tester.

**Symptom.** With a lag of 400 ms, no connected client moved until the migration reached 100%, and then all moved at once.

**Cause.** Each routing step, four a second, replaced the nonce of the pending cutover request.

**Fix.** `CutoverRequests` numbers the requests. Each releases exactly the sessions that waited before it was sent.

**Tests.** `MigrationTest.movesOnlyTheClients*`. The tester's reproduction on real processes was run once after the fix, and passed.

**Cost.** A session waits up to 100 ms for the next request.
