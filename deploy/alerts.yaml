# Prometheus alert rules. docs/runbook.md has a section for each.
# A missing metric can mean a failed scrape, so an alert about something missing also requires that a node reports it.
groups:
- name: sentinel-sync
  rules:
  - alert: ClientsAffected
    expr: max by (code, node, stream) (sentinelsync_server_condition{level="critical"}) > 0
    for: 1m
    labels: {severity: critical}
    annotations: {summary: The status has a critical condition}
  - alert: NoNodeScraped
    expr: absent(sentinelsync_cluster_coordinator)
    for: 30s
    labels: {severity: critical}
    annotations: {summary: Prometheus receives no running node's metrics}
  - alert: ScrapeFailing
    expr: up{job="sentinel-sync"} == 0
    for: 1m
    labels: {severity: warning}
    annotations: {summary: Prometheus cannot scrape a node}
  - alert: NoReadyGateway
    expr: max(sentinelsync_server_condition{code="NO_READY_GATEWAY"}) > 0 unless on () sentinelsync_gateway_ready > 0
    for: 15s
    labels: {severity: critical}
    annotations: {summary: No gateway accepts clients}
  - alert: NoClientConnected
    # The nodes cannot see their load balancer. A fleet does not go offline within two minutes by itself, but fewer than ten clients can.
    expr: >-
      sum(sentinelsync_gateway_connections) == 0
      and on () (sum(sentinelsync_gateway_connections offset 2m) >= 10 or ALERTS{alertname="NoClientConnected"})
    for: 1m
    labels: {severity: critical}
    annotations: {summary: "All clients have disconnected, and none has returned"}
  - alert: StreamStalled
    expr: >-
      max by (rule_set, stream) (sentinelsync_replicator_stalled) > 0
      unless on (stream) max by (stream) (sentinelsync_server_routed_percent) == 0
    for: 15s
    labels: {severity: critical}
    annotations: {summary: A stream publishes no checkpoints}
  - alert: StreamWithoutLeader
    # Only a leader exports its shard's series, so a stream that has the series of every shard has all its leaders.
    expr: >-
      max by (stream) (sentinelsync_server_condition{code="STREAM_WITHOUT_LEADER", level="critical"}) > 0
      unless on (stream) (sentinelsync_replicator_stalled unless on (stream) (
        count by (stream) (count by (stream, shard) (sentinelsync_replicator_stalled)) < max by (stream) (sentinelsync_replicator_shards)))
    for: 15s
    labels: {severity: critical}
    annotations: {summary: A stream has no leader}
  - alert: StreamResnapshotting
    # Only the leader exports the counter, so it is compared across nodes and across the time without a leader.
    expr: >-
      (max by (rule_set, stream) (sentinelsync_replicator_resnapshotting) > 0
      or max by (rule_set, stream) (
        max by (rule_set, stream, shard) (max_over_time(sentinelsync_replicator_resnapshots_total[5m])) > (
          max by (rule_set, stream, shard) (max_over_time(sentinelsync_replicator_resnapshots_total[1d] offset 5m))
          or min by (rule_set, stream, shard) (min_over_time(sentinelsync_replicator_resnapshots_total[5m])))))
      unless on (stream) max by (stream) (last_over_time(sentinelsync_server_routed_percent[5m])) == 0
    for: 0s
    labels: {severity: critical}
    annotations: {summary: A stream lost its position and scans the source again}
  - alert: UnusedStreamFailing
    expr: max by (code, stream) (sentinelsync_server_condition{code=~"STREAM_STALLED|STREAM_WITHOUT_LEADER|STREAM_RESNAPSHOTTING", level="warning"}) > 0
    for: 1m
    labels: {severity: warning}
    annotations: {summary: "A stream that serves nobody is stalled, has no leader or re-snapshots"}
  - alert: StreamPositionExpiring
    expr: max by (stream) (sentinelsync_server_condition{code="STREAM_POSITION_EXPIRING"}) > 0
    for: 15s
    labels: {severity: warning}
    annotations: {summary: A stream that is behind must re-snapshot within 15 minutes}
  - alert: StreamBypassesSpools
    expr: max by (stream) (sentinelsync_server_condition{code="STREAM_BYPASSES_SPOOLS"}) > 0
    for: 5m
    labels: {severity: warning}
    annotations: {summary: A stream reads the source through its own cursor}
  - alert: TooFewReaders
    expr: max by (code) (sentinelsync_server_condition{code="TOO_FEW_READERS"}) > 0
    for: 1m
    labels: {severity: warning}
    annotations: {summary: Fewer than two spools receive events from the source}
  - alert: SpoolUnavailable
    expr: max by (code, node) (sentinelsync_server_condition{code=~"SPOOL_UNREACHABLE|SPOOL_FAILING|READER_LAGGING|SPOOL_SINGLE_COPY"}) > 0
    for: 5m
    labels: {severity: warning}
    annotations: {summary: "A spool does not answer, has failed, lags or holds the only copy of some events"}
  - alert: StreamLagging
    expr: >-
      max by (rule_set, stream) (sentinelsync_replicator_lag_seconds) > 2
      and on (stream) sentinelsync_server_condition{code="STREAM_LAGGING", level="critical"} > 0
    for: 30s
    labels: {severity: critical}
    annotations: {summary: A stream is behind the source}
  - alert: SlowConfirmations
    expr: >-
      histogram_quantile(0.99, sum by (le) (rate(sentinelsync_gateway_confirmation_seconds_bucket[2m])))
      > 0.25 + 3 * (min(max_over_time(sentinelsync_spool_source_latency_seconds[2m]) > 0) <= 1.25 or vector(0))
    for: 5m
    labels: {severity: warning}
    annotations: {summary: The p99 of confirmations exceeds the source's share by 250 ms}
  - alert: DocumentsRejected
    expr: max by (rule_set, stream) (sentinelsync_replicator_rejected_documents) > 0
    for: 0s
    labels: {severity: warning}
    annotations: {summary: Some documents cannot become rows}
  - alert: NodeUnreachable
    expr: max(sentinelsync_cluster_nodes_unreachable) > 0
    for: 30s
    labels: {severity: warning}
    annotations: {summary: A node does not answer heartbeats}
  - alert: NodeSlow
    # A node that has recovered keeps the condition at the level info until it leads again.
    expr: max by (node) (sentinelsync_server_condition{code="NODE_SLOW", level="warning"}) > 0
    for: 1m
    labels: {severity: warning}
    annotations: {summary: "A node is much slower than its peers, and its clients wait longer"}
  - alert: NoCoordinator
    expr: max(sentinelsync_server_condition{code="NO_QUORUM"}) > 0 unless on () sentinelsync_cluster_coordinator > 0
    for: 30s
    labels: {severity: critical}
    annotations: {summary: The metadata has no leader}
  - alert: PartitionsUnderReplicated
    expr: max(sentinelsync_storage_underreplicated_partitions) > 0
    for: 15m
    labels: {severity: warning}
    annotations: {summary: Some partitions have too few copies}
  - alert: TabletsRefused
    expr: sum by (code) (rate(sentinelsync_gateway_errors_total[2m])) > 10
    for: 5m
    labels: {severity: warning}
    annotations: {summary: Gateways refuse many requests}
  - alert: UsersCannotSync
    expr: sum(increase(sentinelsync_gateway_errors_total{code="BUCKET_RESOLUTION_FAILED"}[2m])) > 0
    for: 5m
    labels: {severity: warning}
    annotations: {summary: Some users have more buckets than a connection can hold}
  - alert: DiskNearlyFull
    # A node that its full disk has stopped reports nothing, so the alert holds while that node is unreachable.
    expr: >-
      max by (node) (sentinelsync_server_condition{code="DISK_NEARLY_FULL"}) > 0
      or (max by (node) (ALERTS{alertname="DiskNearlyFull"}) and on (node) sentinelsync_server_condition{code="NODE_UNREACHABLE"} > 0)
    for: 5m
    labels: {severity: warning}
    annotations: {summary: A data disk is nearly full}
  - alert: JwksUnavailable
    expr: max by (instance) (sentinelsync_gateway_jwks_failing) > 0
    for: 2m
    labels: {severity: warning}
    annotations: {summary: A gateway cannot fetch a JWKS URL}
  - alert: CertificateExpiring
    expr: sentinelsync_server_certificate_expiry_timestamp_seconds - time() < 14 * 86400
    for: 0s
    labels: {severity: warning}
    annotations: {summary: A certificate expires within 14 days}
  - alert: CertificateExpired
    expr: sentinelsync_server_certificate_expiry_timestamp_seconds < time()
    for: 0s
    labels: {severity: critical}
    annotations: {summary: A certificate has expired}
