# Format: tools/bench/workloads.md
schema_version: 1
name: hot-counter
description: Twelve streams and 5,000 checkpoint requests a second share one sentinel document.
seed: 112
warmup_s: 5
duration_s: 120
drain_s: 60

service: {nodes: 3, cores_per_node: 4, memory_gib_per_node: 4}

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
  tablets: 6000
  region_count: 25
  crew_size: 5

collections:
- name: work_orders
  scope: own
  documents_per_owner: 5
  size_bytes: 300
  fields: {status: string, notes: text}

streams:
- {name: region_1, regions: [0, 0.08], collections: all}
- {name: region_2, regions: [0.08, 0.16], collections: all}
- {name: region_3, regions: [0.16, 0.24], collections: all}
- {name: region_4, regions: [0.24, 0.32], collections: all}
- {name: region_5, regions: [0.32, 0.4], collections: all}
- {name: region_6, regions: [0.4, 0.48], collections: all}
- {name: region_7, regions: [0.48, 0.56], collections: all}
- {name: region_8, regions: [0.56, 0.64], collections: all}
- {name: region_9, regions: [0.64, 0.72], collections: all}
- {name: region_10, regions: [0.72, 0.8], collections: all}
- {name: region_11, regions: [0.8, 0.88], collections: all}
- {name: region_12, regions: [0.88, 1], collections: all}

client: {request_timeout_ms: 5000, backoff_initial_ms: 100, backoff_max_ms: 1000}

cohorts:
- {name: probe, fraction: 1}

edits:
- name: technicians
  rate: [[0, 100], [60, 5000]]
  collection_weights: {work_orders: 1}

pass_criteria:
  limits:
  - {metric: sentinel_writes_per_s, statistic: mean, at_most: 300, windows_s: [[60, 120]]}
scale_down: {factor: 1, service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 4}, source_cores: 8, generator_cores: 8}
