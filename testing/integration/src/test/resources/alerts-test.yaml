# Unit tests of deploy/alerts.yaml, which bin/check-deploy runs with promtool.
rule_files: [../../../../../deploy/alerts.yaml]
evaluation_interval: 1m
tests:
- name: a re-snapshot under a new leader, after an outage of 20 minutes
  interval: 1m
  input_series:
  - series: sentinelsync_replicator_resnapshots_total{instance="a", rule_set="north", stream="s"}
    values: 0+0x9 stale
  - series: sentinelsync_replicator_resnapshots_total{instance="b", rule_set="north", stream="s"}
    values: _x30 1+0x20
  alert_rule_test:
  - {alertname: StreamResnapshotting, eval_time: 29m}
  - alertname: StreamResnapshotting
    eval_time: 31m
    exp_alerts: &firing
    - exp_labels: {severity: critical, rule_set: north, stream: s}
      exp_annotations: {summary: A stream lost its position and scans the source again}
  - {alertname: StreamResnapshotting, eval_time: 37m}
- name: a re-snapshot under a new leader, in the first minutes of a stream
  interval: 1m
  input_series:
  - series: sentinelsync_replicator_resnapshots_total{instance="a", rule_set="north", stream="s"}
    values: 0 stale
  - series: sentinelsync_replicator_resnapshots_total{instance="b", rule_set="north", stream="s"}
    values: _ 1+0x5
  alert_rule_test:
  - {alertname: StreamResnapshotting, eval_time: 2m, exp_alerts: *firing}
- name: a re-snapshot of the shard that has had fewer
  interval: 1m
  input_series:
  - series: sentinelsync_replicator_resnapshots_total{rule_set="north", stream="s", shard="0"}
    values: 3+0x20
  - series: sentinelsync_replicator_resnapshots_total{rule_set="north", stream="s", shard="1"}
    values: 0+0x9 1+0x10
  alert_rule_test:
  - {alertname: StreamResnapshotting, eval_time: 2m}
  - {alertname: StreamResnapshotting, eval_time: 11m, exp_alerts: *firing}
- name: one of two shards loses its leader
  interval: 1m
  input_series:
  - series: sentinelsync_server_condition{code="STREAM_WITHOUT_LEADER", level="critical", stream="s"}
    values: 1+0x10
  - series: sentinelsync_replicator_shards{stream="s", shard="0"}
    values: 2+0x10
  - series: sentinelsync_replicator_stalled{stream="s", shard="0"}
    values: 0+0x10
  - series: sentinelsync_replicator_stalled{stream="s", shard="1"}
    values: 0+0x4 stale
  alert_rule_test:
  - {alertname: StreamWithoutLeader, eval_time: 3m}
  - alertname: StreamWithoutLeader
    eval_time: 8m
    exp_alerts:
    - exp_labels: {severity: critical, stream: s}
      exp_annotations: {summary: A stream has no leader}
- name: a new leader without a re-snapshot
  interval: 1m
  input_series:
  - series: sentinelsync_replicator_resnapshots_total{instance="a", rule_set="north", stream="s"}
    values: 2+0x9 stale
  - series: sentinelsync_replicator_resnapshots_total{instance="b", rule_set="north", stream="s"}
    values: _x10 2+0x5
  alert_rule_test:
  - {alertname: StreamResnapshotting, eval_time: 11m}
- name: a node that is slow for five minutes, and then waits before it leads again
  interval: 1m
  input_series:
  - series: sentinelsync_server_condition{instance="a", code="NODE_SLOW", level="warning", node="b"}
    values: 1x4 stale
  - series: sentinelsync_server_condition{instance="a", code="NODE_SLOW", level="info", node="b"}
    values: _x5 1x5
  alert_rule_test:
  - alertname: NodeSlow
    eval_time: 3m
    exp_alerts:
    - exp_labels: {severity: warning, node: b}
      exp_annotations: {summary: "A node is much slower than its peers, and its clients wait longer"}
  - {alertname: NodeSlow, eval_time: 8m}
- name: a migration's new stream stalls and re-snapshots before it has users
  interval: 1m
  input_series:
  - series: sentinelsync_server_routed_percent{stream="s"}
    values: 0x4 5x5
  - series: sentinelsync_replicator_stalled{rule_set="north", stream="s"}
    values: 1x10
  - series: sentinelsync_replicator_resnapshotting{rule_set="north", stream="s"}
    values: 1x10
  - series: sentinelsync_server_condition{code="STREAM_STALLED", level="warning", stream="s"}
    values: 1x4 stale
  - series: sentinelsync_server_condition{code="STREAM_WITHOUT_LEADER", level="info", stream="new"}
    values: 1x4 stale
  alert_rule_test:
  - {alertname: StreamStalled, eval_time: 3m}
  - {alertname: StreamResnapshotting, eval_time: 3m}
  - {alertname: StreamWithoutLeader, eval_time: 3m}
  - alertname: UnusedStreamFailing
    eval_time: 3m
    exp_alerts:
    - exp_labels: {severity: warning, code: STREAM_STALLED, stream: s}
      exp_annotations: {summary: "A stream that serves nobody is stalled, has no leader or re-snapshots"}
  - alertname: StreamStalled
    eval_time: 8m
    exp_alerts:
    - exp_labels: {severity: critical, rule_set: north, stream: s}
      exp_annotations: {summary: A stream publishes no checkpoints}
  - {alertname: StreamResnapshotting, eval_time: 8m, exp_alerts: *firing}
- name: a stream with users and one without are behind
  interval: 1m
  input_series:
  - series: sentinelsync_replicator_lag_seconds{rule_set="north", stream="s"}
    values: 5x5
  - series: sentinelsync_replicator_lag_seconds{rule_set="north", stream="new"}
    values: 5x5
  - series: sentinelsync_server_condition{code="STREAM_LAGGING", level="critical", stream="s"}
    values: 1x5
  - series: sentinelsync_server_condition{code="STREAM_LAGGING", level="info", stream="new"}
    values: 1x5
  alert_rule_test:
  - alertname: StreamLagging
    eval_time: 3m
    exp_alerts:
    - exp_labels: {severity: critical, rule_set: north, stream: s}
      exp_annotations: {summary: A stream is behind the source}
- name: a full disk stops its node, which later returns with free space, and another node stops
  interval: 1m
  input_series:
  - series: sentinelsync_server_condition{code="DISK_NEARLY_FULL", level="warning", node="a"}
    values: 1x2 stale
  - series: sentinelsync_server_condition{code="NODE_UNREACHABLE", level="warning", node="a"}
    values: _x3 1x20 stale
  - series: sentinelsync_server_condition{code="NODE_UNREACHABLE", level="warning", node="b"}
    values: 1x30
  alert_rule_test:
  - alertname: DiskNearlyFull
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: warning, node: a}
      exp_annotations: {summary: A data disk is nearly full}
  - {alertname: DiskNearlyFull, eval_time: 26m}
- name: the load balancer stops for 20 minutes, and later the clients leave one by one
  interval: 1m
  input_series:
  - series: sentinelsync_gateway_connections{instance="a"}
    values: 11x4 0x19 11-1x11 0x10
  alert_rule_test:
  - {alertname: NoClientConnected, eval_time: 4m}
  - alertname: NoClientConnected
    eval_time: 24m
    exp_alerts:
    - exp_labels: {severity: critical}
      exp_annotations: {summary: "All clients have disconnected, and none has returned"}
  - {alertname: NoClientConnected, eval_time: 26m}
  - {alertname: NoClientConnected, eval_time: 38m}
