# Format: tools/bench/workloads.md
schema_version: 1
name: huge-buckets
description: From second 30 a bucket that every tablet reads changes; at second 60 two tablets download one of 5 million rows.
seed: 121
warmup_s: 45
duration_s: 120
drain_s: 180

service: {nodes: 3, cores_per_node: 4, memory_gib_per_node: 2}

source:
  nodes: 3
  replicas: 3
  write_latency_ms: {distribution: lognormal, mean: 3, sigma: 0.3, max: 30}
  delivery_delay_ms: {distribution: lognormal, mean: 3, sigma: 0.4, max: 30}
  document_write_limit_per_s: 500
  retention_s: 3600
  retention_bytes: 400000000
  snapshot_read_mb_s: 800
  empty_batch_token: false

topology: {tablets: 5000, region_count: 1}

collections:
- {name: work_orders, scope: own, documents_per_owner: 30, size_bytes: 1000, compression_ratio: 2.2, fields: {status: string, notes: text}}
- {name: bulletins, scope: global, documents_per_owner: 200, size_bytes: 1000, compression_ratio: 2.2, fields: {body: text}}
- {name: parts, scope: region, cold: true, documents_per_owner: 5000000, size_bytes: 170, compression_ratio: 2.2, fields: {label: text}}

streams:
- {name: field, cohorts: [probe], collections: [work_orders, bulletins]}
- {name: depot, cohorts: [depot], collections: [parts, bulletins]}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 0.9996}
- {name: depot, fraction: 0.0004, initial_state: empty, connect_at_s: 60}

writers:
- {name: dispatch, collection: work_orders, rate: [[0, 400]], owner_skew: {model: zipf, exponent: 0.6}}
- {name: news, collection: bulletins, rate: [[0, 0], [29, 0], [30, 2]]}

edits:
- name: technicians
  cohorts: [probe]
  rate: [[0, 100]]
  collection_weights: {work_orders: 1}

pass_criteria:
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 100, cohorts: [probe], windows_s: [[0, 29], [30, 60], [60, 90], [90, 120]]}
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

scale_down:
  factor: 1
  service: {nodes: 3, cores_per_node: 4, memory_gib_per_node: 2}
  source_cores: 8
  generator_cores: 12
