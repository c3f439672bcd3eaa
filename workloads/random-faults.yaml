# Format: tools/bench/workloads.md
schema_version: 1
name: random-faults
description: Seeded faults of every kind, alone and overlapping, under a light load.
seed: 111
warmup_s: 5
duration_s: 3600
drain_s: 180

service: {nodes: 5, cores_per_node: 2, memory_gib_per_node: 3}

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

topology:
  tablets: 1000
  region_count: 8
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
  documents_per_owner: 20
  size_bytes: {distribution: lognormal, mean: 600, sigma: 0.3, max: 4000}
  compression_ratio: 2.2
  fields: {start: timestamp, van: string, notes: text}
- name: sites
  scope: region
  documents_per_owner: 50
  size_bytes: {distribution: lognormal, mean: 1200, sigma: 0.6, max: 32000}
  compression_ratio: 2.2
  fields: {location: object, notes: text}

streams:
- {name: north, regions: [0, 0.5], collections: all}
- {name: south, regions: [0.5, 1], collections: all}
- {name: south_v2, rules_version: 2, replaces: south, regions: [0.5, 1], collections: all, omit_fields: [work_orders.priority]}

links:
  datacenter: {round_trip_ms: 0.5, jitter_ms: 0, down_kbit_s: 1000000, up_kbit_s: 1000000}
  lte: {round_trip_ms: 60, jitter_ms: 30, down_kbit_s: 10000, up_kbit_s: 3000}

client: {request_timeout_ms: 2000, backoff_initial_ms: 100, backoff_max_ms: 1000, duplicate_request_probability: 0.05}

cohorts:
- {name: probe, fraction: 0.6, link: datacenter}
- name: mobile
  fraction: 0.4
  link: lte
  subscribed_crews: 2
  online_s: {distribution: exponential, mean: 40}
  offline_s: {distribution: exponential, mean: 40}
  queued_writes: {distribution: uniform, min: 0, max: 3}

writers:
- name: dispatch
  collection: work_orders
  rate: [[0, 600]]
  operations: {insert: 0.1, update: 0.75, delete: 0.1, move: 0.05}
  owner_skew: {model: zipf, exponent: 0.6}
  key_skew: {model: zipf, exponent: 1.0}
  move_back_probability: 0.3
  move_back_after_ms: {distribution: uniform, min: 1, max: 200}
- {name: planning, collection: shifts, rate: [[0, 100]], operations: {update: 0.9, move: 0.1}}
- {name: surveys, collection: sites, rate: [[0, 2]]}

edits:
- name: technicians
  cohorts: all
  rate: [[0, 60]]
  collection_weights: {work_orders: 0.8, shifts: 0.2}
  writes_per_edit: {distribution: uniform, min: 0, max: 3}
  concurrent_write_probability: 0.1
  concurrent_write_operations: {update: 0.6, move: 0.38, delete: 0.02}
  disconnect_after_request_probability: 0.05

events:
- {at_s: 0, action: change_membership, scope: crew, over_s: 3600}
- {at_s: 10, action: cutover, from_stream: south, to_stream: south_v2, percent: 50, over_s: 120}

random_faults:
  gap_s: {distribution: uniform, min: 0.5, max: 2}
  duration_s: {distribution: uniform, min: 0.5, max: 4}
  overlap_probability: 0.35

pass_criteria:
  limits:
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

scale_down: {factor: 0.25, service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 2}}
