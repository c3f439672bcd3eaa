# A node that had lost its source to another cluster served old data

- **Found by** an independent model tester, after `cluster take-over --force`.
- **Symptom.** The former owner's client port passed its readiness probe, and a client there lost an edit that the successor had confirmed.
- **Cause.** Only the admin port's probe asked the sentinel service. No probe stops a client that is connected, or a load balancer that has no ready node.
- **Fix.** `ReadinessMonitor` includes the sentinel's readiness, so both probes, the metric and the status agree. During `SOURCE_OWNED` the gateway also
  sends its clients away and refuses new ones. A node with `SOURCE_MISMATCH` fails its probes and still serves, because its data is its cluster's.
- **Test.** Both cases of `SourceRefusalTest` failed without the fix.
- **Cost.** A displaced cluster no longer serves its last checkpoint. It still does until it has read the sentinel, which it cannot while it is cut off from the source.
