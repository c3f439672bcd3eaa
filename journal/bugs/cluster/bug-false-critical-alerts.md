# One user, or a stream without users, fired a critical alert

Found by an independent model tester. A review by a model found the opposite severities.

| Symptom | Cause | Fix |
|---|---|---|
| One tablet above the bucket limit made the health critical | `REQUESTS_FAILING` counts requests, and one tablet retries three times a second | It omits `BUCKET_RESOLUTION_FAILED`, whose users `USERS_CANNOT_SYNC` counts. A user at a per-user limit (429) counts once in 10 s on each node |
| `StreamStalled`, `StreamWithoutLeader` and `StreamResnapshotting` were critical for a migration's stream without users | The leader's gauges do not know the routing | They ignore such a stream, and `UnusedStreamFailing` warns of it |
| `StreamLagging` was a warning and `StreamPositionExpiring` critical, unlike their conditions | Nothing compared them | Both follow their conditions. A position expires only while the stream stalls or lags, which is critical if it has users |
| `DiskNearlyFull` cleared when the full disk stopped the node | The node itself reports its disk | The alert holds while that node is unreachable |
| No alert fired while HAProxy was stopped | Every node was healthy | `NoClientConnected` |

**Rejected.** Suppressing `StreamResnapshotting` by its condition's level: a short re-snapshot can end between two evaluations. So the nodes export `sentinelsync_server_routed_percent`. Without that series, as during an upgrade, the alerts stay critical.
Counting every error by distinct users: a small cluster whose three tablets all fail would then be healthy.

**Tests.** `LoadConditionsTest`, `TransportMetricsTest`, `DocumentationTest.alertOnConditionHasItsLevel`, and four cases in `alerts-test.yaml`.

**Cost.** Two more metrics. **Limit.** A refused token identifies no user, so a few tablets that retry one can still reach 10 failures a second.
