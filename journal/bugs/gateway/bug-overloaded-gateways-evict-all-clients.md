# Overloaded gateways all evicted their clients at once

- **Found by** an independent model tester, with 400,000 clients on twelve machines, and again with 20,000 on three cores.
- **Symptom.** After the loss of a zone, every surviving gateway disconnected all of its clients within 10 s, and again in waves. The cluster never recovered.
- **Cause.** Eviction was the default 3 s after metadata reads began to fail, and all gateways read the same quorum. Overload disabled each guard: peers were asked
  only while every feed was live, a silent peer counted as ready, and one ready node behind a load balancer sufficed. All notices went out in one pass, and they skip the SDK's retry delay.
- **Fix.** `EvictionPolicy` evicts only while more than half of the other gateways are known to be ready, and its own ticks are punctual. `ReconnectNotices` spreads the notices as a drain does, and
  the rest are cancelled when the majority ends. `SOURCE_OWNED` still closes every stream at once.
- **A first design that failed.** With that rule alone, a node that is cut off and has no load balancer keeps its clients forever, because its keepalives hide the fault from them. Closing a stream when its checkpoint request times out would
  miss clients that only read. So after 30 s of isolation, the SDK's own timeout for a silent node, the node closes the streams whose feed is silent, unless it knows that no node is ready. Those clients lose nothing.
- **A second one.** A ready majority for 3 s is not enough either. With one of three zones short of CPU, one gateway missed its reads for 5 s while eight others were ready, and closed 500 streams. A node that still reaches half of the gateways therefore waits 15 s, and any successful read restarts that time.
- **Tests.** `EvictionPolicyTest`, and `MetadataMajorityLossTest.keepsConnectedClientWhileStreamIsDownAndOtherGatewayIsNotReady` and `keepsClientOfRunningStreamWhileMostNodesAreDown`, which replace two tests that asserted the eviction as a limit. Both, and three tests of `EvictionPolicyTest`, failed once isolation alone caused an eviction. `evictsOnlyAfterLongIsolationWhileItReachesTheReadyMajority` failed without the longer delay.
- **Cost.** In a partial partition, clients move 15 s after the probe fails instead of 0.5 s. An isolated node's last client moves up to 10 s later than before. Without a load balancer, or with one that lists at most half of the gateways, the clients of a node that is cut off move after 30 s instead of 3 s.
  Without a load balancer they stay if more than half of the gateways are cut off from the data together.
