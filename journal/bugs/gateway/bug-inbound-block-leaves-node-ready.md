# A node that accepted no cluster traffic stayed ready

- **Found by** an independent model tester.
- **Symptom.** A firewall dropped the connections that peers opened to one node. It stayed ready, its clients got no checkpoint, and every checkpoint request timed out.
- **Cause.** A member pushes a feed on a connection that it opens. The heartbeats and both probes of `ReadinessMonitor` are outbound calls, which succeeded.
- **Fix.** A gateway with a silent feed asks the others to call it back. It counts as isolated once one of them has been unable to do so for a second, while a ready gateway serves that stream and all of its live ones.
  The first version required these to be one gateway, and an independent model tester showed that one blocked link between two leaders escaped it.
  A feed that is silent only because of an overload leaves the node ready, as before.
- **Limit.** The check misses a firewall that blocks only leaders without the gateway role.
- **Tests.** `InboundFailureTest`.
- **Cost.** A new RPC, sent up to ten times a second to each gateway while a feed is silent. Gateways of earlier releases do not answer it, and do not count.
