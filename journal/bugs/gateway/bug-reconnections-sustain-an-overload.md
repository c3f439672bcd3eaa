# Retries kept an overloaded or restarted cluster down

- **Found by** an independent model tester, with 400,000 clients on twelve machines.
- **Symptom.** After a restart of all nodes, no client was served in 340 s, and the machines stayed saturated after the writes had stopped. Each had accepted 4 million connections.
- **Cause.** Admission had no feedback. `ConnectPacer` counted starts, not sessions in progress, and started at least 1/150 of its queue in each tick. Every failure ended the connection, and the SDK returned 200 ms later.
  Head reads were repeated every 25 ms, and storage reads at every tick.
- **Fix.** `AdmissionQueue` and `AdmissionSlots` replace `ConnectPacer` and `ConnectBudget`, and `HeldRefusals` delays the remaining refusals; see [the design](../../gateway/admission-queue.md).
  `RetryPolicy` waits an eighth of the time since the first attempt, up to 0.5 s, and `ReadRetryTimer` doubles the interval of storage retries up to 1 s.
- **Tests.** `AdmissionQueueTest` on a virtual clock, `GatewayLimitsTest.holdsRefusalAtLimitOfNode`, `RetryDelayTest`, and `SdkAdmissionIT` with the Node SDK over HTTP and WebSocket.
  With each part removed in turn, `AdmissionQueueTest` failed for the bound on sessions in progress (5 tests), the return of a failed admission to the queue (3), the limit during a backlog (1)
  and the storage backoff (1). `holdsRefusalAtLimitOfNode` failed without the hold, and `RetryDelayTest` with a fixed delay. `SdkAdmissionIT` was not part of that check.
- **Cost.** See the design. A read of the metadata or of a head can end up to an eighth of an outage later.

## A connect whose first read hangs

With `failure_timeout: 1s`, a second model tester's connects got no byte for 37 to 45 s after the loss of a quorum. A started session expired only once a read had failed, and the reads' timeouts scale with that setting.
Every session now leaves the queue after 26 s. `AdmissionQueueTest.refusesClientWhoseFirstReadHangsBeforeItsTimeout` failed without that.
