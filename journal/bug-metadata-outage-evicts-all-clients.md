# Without a metadata majority, every node evicts its clients

**This bug is open.**

- **Found by** an independent model tester, by reading. A real gateway on a model cluster showed it; it was not run on real processes.
- **Symptom.** Three of seven nodes can be a majority of the metadata's five voters and leave every stream running. All gateways then fail their readiness, and disconnect
  their clients 3 s later. The clients cannot reconnect. Behind a load balancer that reports `readyNodes=0`, as the shipped HAProxy does, they stay connected and get checkpoints.
- **Cause.** `ReadinessMonitor` takes a failed metadata read for the node's own isolation.
- **Why it is not fixed.** A node that reaches most nodes can still be the only one without metadata, and its clients must then move. A fix must ask the other gateways for their readiness.
- **Test.** `MetadataMajorityLossTest.keepsConnectedClientWithoutReportOfLoadBalancer` is expected to fail.
