# A backlog of large documents stopped confirmations on a slow link

Found by an independent model tester.

**Symptom.** On a link of 50 Mbit/s, a backlog of 40 MB in documents of 500 KB stopped confirmations for 78 to 178 s. The link carried 622 MB to apply 17 MB.

**Cause.** A reply that was still arriving counted as silence, so its cursor was reopened. Each new cursor assumed small events and asked for another full reply,
while the abandoned ones were still being transferred.

**Fix.** `TransferLimit` belongs to the history of a reader's or stream's cursors, and also learns from abandoned replies. After a large, slow reply it limits
the batch to what arrives in 250 ms.

**Test.** `TransferLimitTest`.

**Cost.** The first reply of such a backlog is still a full one. With a round trip of over 250 ms to the source, replies can shrink to about 1 MiB.
