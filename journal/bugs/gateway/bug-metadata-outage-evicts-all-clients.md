# Without a metadata majority, every node evicted its clients

- **Found by** an independent model tester, by reading. A real gateway on a model cluster showed it; it was not run on real processes.
- **Symptom.** Three of seven nodes can be a majority of the metadata's five voters and leave every stream running. All gateways then failed their readiness, and disconnected
  their clients 3 s later, unless a load balancer reported `readyNodes=0`. The clients could not reconnect.
- **Cause.** `ReadinessMonitor` took a failed metadata read for the node's own isolation.
- **Fix.** A node without metadata that reaches most nodes and has a live feed of every stream asks the reachable gateways for their readiness (`PeerReadinessCheck`). It keeps its
  clients while all answer that they are not ready. A load balancer's report overrides the answers, because it also covers gateways beyond a partition.
- **Limit.** A node that lacked a stream's feed, or reached at most half of the nodes, still evicted without such a report. [A later fix](bug-overloaded-gateways-evict-all-clients.md) replaced the rule.
- **Tests.** `MetadataMajorityLossTest.keepsConnectedClientWithoutReportOfLoadBalancer` and `evictsConnectedClientIfAnotherGatewayIsReady`.
- **Cost.** A new RPC, sent ten times a second to each gateway during the outage. A gateway of an earlier release does not answer it, and counts as ready.
