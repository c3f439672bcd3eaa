# A user within the bucket limits synced once, and then got 413 at every reconnect

- **Found by** an independent model tester, with 4,500 buckets whose parameters had 1,000 characters.
- **Symptom.** The first connection completed. Each later request exceeded `max_request_bytes`.
- **Cause.** A client lists all its buckets when it connects, and each name contained its whole parameters.
- **Fix.** For a name of over 256 bytes, `BucketState` gives clients its first 40 characters and its SHA-256 hash, so 10,000 names fit into 4 MiB. Storage and feeds keep the whole name.
  A limit on the names' total length was rejected, because it would refuse users who are within the documented limits.
- **Test.** `BucketLimitTest.acceptsReconnectOfClientWithLongBucketNames` failed without the fix.
- **Cost.** A client downloads such buckets again once after the upgrade, and each time it moves between releases during one. No feature level is needed, because every release
  ignores a reported name that it does not know. A device that already stores over 4 MiB of long names needs one connection with a higher `max_request_bytes`.
