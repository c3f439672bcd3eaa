# Format: tools/bench/workloads.md
schema_version: 1
name: global-burst
description: Bursts of writes to a bucket that every client reads, at seconds 10 and 20, while other clients confirm edits.
seed: 121
warmup_s: 20
duration_s: 30
drain_s: 60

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
- {name: work_orders, scope: own, documents_per_owner: 5, size_bytes: 1000, compression_ratio: 2.2, fields: {status: string, notes: text}}
- {name: bulletins, scope: global, documents_per_owner: 200, size_bytes: 1000, compression_ratio: 2.2, fields: {body: text}}

streams:
- {name: field, cohorts: [probe], collections: [work_orders, bulletins]}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 1}

writers:
- {name: dispatch, collection: work_orders, rate: [[0, 400]], owner_skew: {model: zipf, exponent: 0.6}}
- {name: news, collection: bulletins, rate: [[0, 1], [9, 1], [10, 40], [13, 40], [14, 1], [19, 1], [20, 200], [21, 1]]}

edits:
- name: technicians
  cohorts: [probe]
  rate: [[0, 200]]
  collection_weights: {work_orders: 1}

pass_criteria:
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 100, cohorts: [probe], windows_s: [[0, 9], [9, 19], [19, 30]]}
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

scale_down:
  factor: 1
  service: {nodes: 3, cores_per_node: 4, memory_gib_per_node: 2}
  source_cores: 8
  generator_cores: 12
