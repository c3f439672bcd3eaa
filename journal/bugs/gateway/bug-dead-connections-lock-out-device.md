# A device's dead connections used up its user's limits

- **Found by** an independent model tester, by reading.
- **Symptom.** A device with 10,000 buckets that changed networks five times got 429 until TCP gave up on its earlier connections.
- **Cause.** A half-open connection keeps its reservation, and nothing linked it to its successor.
- **Fix.** At `max_buckets_per_user` or `max_connections_per_user`, a connection replaces the user's oldest one with the same client ID. Below the limits it replaces none, because cloned devices
  share an ID and would disconnect each other.
- **Tests.** `BucketBudgetTest.admitsDeviceWhoseEarlierConnectionsWereNeverClosed` was expected to fail before. `replacesOnlyTheOldestConnectionOfTheSameDeviceAtTheConnectionLimit` covers the other limit.
- **Cost.** Clones beyond a limit replace each other in turn, where the last one used to be refused.
