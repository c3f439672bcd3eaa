# Format: tools/bench/workloads.md
schema_version: 1
name: large-stream
description: One stream of 20 million documents, several times a node's memory, through snapshot, load and re-snapshot.
seed: 120
warmup_s: 15
duration_s: 150
drain_s: 120

service: {nodes: 3, cores_per_node: 8, memory_gib_per_node: 2}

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

topology: {tablets: 10000, region_count: 20}

collections:
- name: work_orders
  scope: own
  documents_per_owner: 2000
  size_bytes: 400
  compression_ratio: 2.2
  fields: {status: string, priority: int, notes: text}

streams:
- {name: default, collections: all}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 1}

writers:
- name: dispatch
  collection: work_orders
  rate: [[0, 2000]]
  operations: {insert: 0.1, update: 0.75, delete: 0.1, move: 0.05}

edits:
- name: technicians
  cohorts: all
  rate: [[0, 100]]
  collection_weights: {work_orders: 1}

faults:
- {at_s: 40, action: invalidate_stream, streams: [default]}

pass_criteria:
  resnapshots: {required: [default], allowed: []}
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 100, windows_s: [[0, 38]]}
  - {metric: full_downloads, statistic: total, at_most: 0}
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

scale_down:
  factor: 0.1
  service: {nodes: 3, cores_per_node: 4, memory_gib_per_node: 2}
  source_cores: 8
  generator_cores: 12
