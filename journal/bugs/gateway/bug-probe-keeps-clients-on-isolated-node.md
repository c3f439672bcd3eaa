# A probe without a token kept clients on a partitioned node

- **Found by** an independent model tester, who sent `readyNodes=0` to the admin port once a second.
- **Symptom.** The node's clients stayed stale for as long as the probes lasted, although the other nodes were ready.
- **Cause.** `EvictionPolicy` took any report for the load balancer's proof that all nodes were down.
- **Fix.** Only a report with a token counts without a limit. Others count for the first 30 s of an isolation. The shipped HAProxy sends the read-only token.
  Ignoring all reports without a token was rejected: with an existing load balancer, every pause of the cluster of over 4 s would have disconnected all clients.
- **Tests.** `EvictionPolicyTest.boundsEachDelayByReportsWithoutAToken`, whose first form, without the new parameter, failed on the old code;
  and `AdminServerTest.tellsPublicRouteWhetherTheRequestHasAValidToken`.
- **Cost.** A caller without a token can still delay an eviction by 35 s. Behind a load balancer without the token, an outage of all nodes of over 38 s disconnects the clients.
