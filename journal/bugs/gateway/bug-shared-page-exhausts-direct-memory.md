# Sessions that awaited one storage read ignored `max_buffered_bytes`

- **Found by** an independent model tester, with 200 clients that shared three rows of 6 MB.
- **Symptom.** The node ran out of direct memory and exited.
- **Cause.** A session checked the send budget only before its read, when the page's size was unknown, and a confirmation skipped the check.
- **Fix.** `CheckpointTransfer` checks the budget when it has the lines, from storage or from memory. It discards a page of over 64 KiB that does not fit, and reads
  it again once that size fits. Lines of 1 MiB or more share half of the budget, confirmations included, so they cannot stop other clients' updates.
- **Test.** `LargeRowTest.limitsSessionsThatAwaitedOneReadAndStillServesOtherUsers` failed without the fix.
- **Cost.** A confirmation that includes such a row can wait for other clients' downloads. A discarded page is read twice unless it is cached.
- **Not changed.** Concurrent reads are limited by count, 16 for each class and rule set, and not by bytes.
