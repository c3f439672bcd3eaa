# Format: tools/bench/workloads.md
schema_version: 1
name: one-bucket
description: One rule and one bucket per tablet at a twentieth of the peak rates, for comparing servers. Vary the load with --scale.
seed: 112
warmup_s: 30
duration_s: 60
drain_s: 60

service: {nodes: 3, cores_per_node: 4, memory_gib_per_node: 8}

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

topology: {tablets: 20000, region_count: 20}

collections:
- name: work_orders
  scope: own
  documents_per_owner: 30
  size_bytes: 1000
  compression_ratio: 2.2
  fields: {status: string, priority: int, notes: text}

streams:
- {name: default, collections: all}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 1}

writers:
- {name: dispatch, collection: work_orders, rate: [[0, 1458]], owner_skew: {model: zipf, exponent: 0.6}}

edits:
- name: technicians
  cohorts: all
  rate: [[0, 42]]
  collection_weights: {work_orders: 1}

pass_criteria:
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 1000}

scale_down: {factor: 0.1}
