# Format: tools/bench/workloads.md
schema_version: 1
name: bulk-load
description: An import, a rewrite in key order and a purge, on top of ordinary traffic.
seed: 108
warmup_s: 30
duration_s: 240
drain_s: 60

service: {nodes: 12, cores_per_node: 8, memory_gib_per_node: 32}

source:
  nodes: 9
  replicas: 3
  write_latency_ms: {distribution: lognormal, mean: 3, sigma: 0.3, max: 30}
  delivery_delay_ms: {distribution: lognormal, mean: 3, sigma: 0.4, max: 30}
  document_write_limit_per_s: 500
  retention_s: 3600
  retention_bytes: 400000000
  snapshot_read_mb_s: 800
  empty_batch_token: false

topology:
  tablets: 400000
  region_count: 400
  region_weights: [12, 8, 7, 6, 6, 5, 5, 5, 5, 5, 4, 4, 4, 4, 4, 4, 3, 3, 3, 3]
  crew_size: {distribution: uniform, min: 3, max: 15}

collections:
- name: work_orders
  scope: own
  documents_per_owner: 30
  size_bytes: {distribution: lognormal, mean: 1500, sigma: 0.6, max: 64000}
  compression_ratio: 2.2
  fields: {status: string, priority: int, due: timestamp, location: object, notes: text}
- name: shifts
  scope: crew
  documents_per_owner: 80
  size_bytes: {distribution: lognormal, mean: 600, sigma: 0.3, max: 4000}
  compression_ratio: 2.2
  fields: {start: timestamp, van: string, notes: text}

streams:
- {name: north, regions: [0, 0.15], collections: all}
- {name: south, regions: [0.15, 0.4], collections: all}
- {name: east, regions: [0.4, 0.65], collections: all}
- {name: west, regions: [0.65, 1], collections: all}

links:
  datacenter: {round_trip_ms: 0.5, jitter_ms: 0, down_kbit_s: 1000000, up_kbit_s: 1000000}
  lte: {round_trip_ms: 60, jitter_ms: 30, down_kbit_s: 10000, up_kbit_s: 3000}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 0.3, link: datacenter}
- {name: mobile, fraction: 0.7, link: lte}

writers:
- name: dispatch
  collection: work_orders
  rate: [[0, 12000]]
  operations: {insert: 0.1, update: 0.75, delete: 0.1, move: 0.05}
  owner_skew: {model: zipf, exponent: 0.6}
  key_skew: {model: zipf, exponent: 1.0}
- {name: planning, collection: shifts, rate: [[0, 4000]], owner_skew: {model: zipf, exponent: 0.6}}

edits:
- name: technicians
  cohorts: all
  rate: [[0, 833]]
  collection_weights: {work_orders: 1}

events:
- {at_s: 10, action: bulk_write, collection: work_orders, count: 3000000, over_s: 60, operations: {insert: 1}, burst_size: 20}
- {at_s: 90, action: bulk_write, collection: work_orders, count: 3000000, over_s: 60, key_skew: {model: sequential}}
- {at_s: 170, action: bulk_write, collection: work_orders, count: 3000000, over_s: 40, operations: {delete: 1}}

pass_criteria:
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 1000, cohorts: [probe], windows_s: [[10, 70], [90, 150], [170, 210]]}
  - {metric: confirmation_ms, statistic: p99, at_most: 50, cohorts: [probe], windows_s: [[220, 240]]}
  - {metric: full_downloads, statistic: total, at_most: 0}
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

scale_down:
  factor: 0.1
  service: {nodes: 5, cores_per_node: 2, memory_gib_per_node: 8}
  source_cores: 8
  generator_cores: 12
