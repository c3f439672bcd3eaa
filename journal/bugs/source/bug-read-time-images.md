# Read-time images: an outdated read verified sentinel events, and a checkpoint can be torn

Both need a source that violates A2. A model found the first by reading, and an independent model tester showed the second on the simulator.

## An outdated read

**Cause.** `ImageVerifyingCursor` accepted every counter below its last read of the sentinel, for as long as the cursor was open. After another program
had lowered the counter, a looked-up document was below that read too. No wrong answer was shown.

**Fix.** A read counts only until the cursor has reached it, or until a batch has a break in the counters. The next fetch then reads the sentinel again.

**Test.** `ImageVerifyingCursorTest`.

**Cost.** One more read of the sentinel after a break.

## A torn checkpoint, which is not fixed

**Symptom.** A checkpoint had an order that referred to an item, but not the item, which was inserted first.

**Why no check finds it.** In one execution, a write stores version 2 of the order, and a bump follows. In another, a write stores version 1, the bump follows, and then the
item and version 2 are written, and the source looks the order up only now. Up to the bump both deliver the same events: the order in version 2, and the
bump, whose document is right if no other bump has followed. The first execution requires the checkpoint, and the second forbids it. Even a later event with
version 2 proves nothing, because an application can write the same document twice. A test with two quick bumps examines only the sentinel's collection at one moment.

**Test.** `UndetectableViolationTest.publishesLaterImageOfDocumentAndReportsNothing` tests the limit, which is assumption A2.
