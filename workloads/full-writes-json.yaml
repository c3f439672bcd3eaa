# Format: tools/bench/workloads.md. Run with: --tls --cold-data 0 --hot-data 0.5 --warmup 30 --duration 45
schema_version: 1
name: full-writes-json
description: The peak's writes in one stream, with 1,600 of 20,000 clients online. Its rows compress as real JSON does.
seed: 101
warmup_s: 60
duration_s: 300
drain_s: 60

service: {nodes: 3, cores_per_node: 6, memory_gib_per_node: 12}

source:
  nodes: 3
  replicas: 1
  write_latency_ms: {distribution: lognormal, mean: 3, sigma: 0.3, max: 30}
  delivery_delay_ms: {distribution: lognormal, mean: 3, sigma: 0.4, max: 30}
  document_write_limit_per_s: 500
  retention_s: 3600
  retention_bytes: 400000000
  snapshot_read_mb_s: 800
  empty_batch_token: false

topology:
  tablets: 20000
  region_count: 40
  region_weights: [12, 8, 7, 6, 6, 5, 5, 5, 5, 5, 4, 4, 4, 4, 4, 4, 3, 3, 3, 3]
  crew_size: {distribution: uniform, min: 3, max: 15}

collections:
- name: work_orders
  scope: own
  documents_per_owner: 30
  size_bytes: {distribution: lognormal, mean: 1500, sigma: 0.6, max: 64000}
  compression_ratio: 2.2
  fields: {status: string, priority: int, due: timestamp, location: object, notes: json}
- name: tasks
  scope: own
  documents_per_owner: 60
  size_bytes: {distribution: lognormal, mean: 700, sigma: 0.4, max: 8000}
  compression_ratio: 2.2
  fields: {done: bool, readings: array, notes: json}
- name: closed_orders
  scope: own
  cold: true
  documents_per_owner: 2450
  size_bytes: {distribution: lognormal, mean: 2000, sigma: 0.7, max: 256000}
  compression_ratio: 2.2
  fields: {closed: timestamp, notes: json}
- name: shifts
  scope: crew
  documents_per_owner: 80
  size_bytes: {distribution: lognormal, mean: 600, sigma: 0.3, max: 4000}
  compression_ratio: 2.2
  fields: {start: timestamp, van: string, notes: json}
- name: sites
  scope: region
  documents_per_owner: 500
  size_bytes: {distribution: lognormal, mean: 1200, sigma: 0.6, max: 32000}
  compression_ratio: 2.2
  fields: {location: object, notes: json}
- name: manuals
  scope: global
  documents_per_owner: 200
  size_bytes: 3000
  compression_ratio: 2.2
  fields: {title: string, content: json}
- name: telemetry
  scope: none
  documents_per_owner: 2
  size_bytes: 400
  compression_ratio: 2.2
  fields: {measured: timestamp, content: json}

streams:
- {name: field, collections: [work_orders, tasks, closed_orders, shifts, sites, manuals]}

links:
  datacenter: {round_trip_ms: 0.5, jitter_ms: 0, down_kbit_s: 1000000, up_kbit_s: 1000000}
  lte: {round_trip_ms: 60, jitter_ms: 30, down_kbit_s: 10000, up_kbit_s: 3000}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 0.05, link: datacenter}
- {name: mobile, fraction: 0.92, link: lte, connect_at_s: 100000}
- {name: supervisor, fraction: 0.01, link: datacenter, subscribed_crews: 5}
- {name: inspector, fraction: 0.01, link: lte}
- {name: kiosk, fraction: 0.01, link: datacenter}

writers:
- name: dispatch
  collection: work_orders
  rate: [[0, 12000]]
  operations: {insert: 0.1, update: 0.75, delete: 0.1, move: 0.05}
  owner_skew: {model: zipf, exponent: 0.6}
  key_skew: {model: zipf, exponent: 1.0}
- name: progress
  collection: tasks
  rate: [[0, 12000]]
  operations: {insert: 0.1, update: 0.8, delete: 0.1}
  owner_skew: {model: zipf, exponent: 0.6}
  key_skew: {model: latest, exponent: 1.0}
- {name: planning, collection: shifts, rate: [[0, 4000]], owner_skew: {model: zipf, exponent: 0.6}}
- {name: surveys, collection: sites, rate: [[0, 17]]}
- {name: sensors, collection: telemetry, rate: [[0, 1150]], operations: {insert: 1}}

edits:
- name: technicians
  cohorts: [probe]
  rate: [[0, 200]]
  collection_weights: {work_orders: 0.5, tasks: 0.5}

pass_criteria:
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 50, cohorts: [probe]}
  - {metric: confirmation_ms, statistic: p99.9, at_most: 250, cohorts: [probe]}
  - {metric: propagation_ms, statistic: p99, at_most: 250, cohorts: [probe], collections: [work_orders, tasks, shifts]}
  - {metric: removal_ms, statistic: p99, at_most: 1000, cohorts: [probe]}
  - {metric: sentinel_writes_per_s, statistic: mean, at_most: 300}
  - {metric: service_cores, statistic: mean, at_most: 32}
  - {metric: full_downloads, statistic: total, at_most: 0}
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

scale_down:
  factor: 0.1
  cold_data_fallback_factor: 0.01
  service: {nodes: 5, cores_per_node: 2, memory_gib_per_node: 8}
  source_cores: 8
  generator_cores: 12
