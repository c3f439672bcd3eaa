# Format: tools/bench/workloads.md
schema_version: 1
name: steady
description: A moderate, constant load to run with --cluster while an operator adds, removes or restarts nodes.
seed: 113
warmup_s: 10
duration_s: 300
drain_s: 60
service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 4}
source: {nodes: 3, replicas: 3}
topology: {tablets: 4000, region_count: 20, crew_size: {distribution: uniform, min: 3, max: 15}}
collections:
- {name: work_orders, scope: own, documents_per_owner: 30, size_bytes: 1200, fields: {status: string, notes: text}}
- {name: shifts, scope: crew, documents_per_owner: 40, size_bytes: 600, fields: {start: timestamp, notes: text}}
streams:
- {name: north, regions: [0, 0.3], collections: all}
- {name: south, regions: [0.3, 0.6], collections: all}
- {name: east, regions: [0.6, 1], collections: all}
client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000}
cohorts:
- {name: probe, fraction: 0.5}
- {name: mobile, fraction: 0.5, online_s: {distribution: exponential, mean: 40}, offline_s: {distribution: exponential, mean: 20}, queued_writes: 1}
writers:
- {collection: work_orders, rate: [[0, 500]], operations: {insert: 1, update: 7, delete: 1, move: 1}, owner_skew: {model: zipf, exponent: 0.6}}
- {collection: shifts, rate: [[0, 60]]}
edits:
- {rate: [[0, 40]], collection_weights: {work_orders: 1}}
pass_criteria:
  limits:
  - {metric: full_downloads, statistic: total, at_most: 0}
scale_down: {factor: 1, service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 4}, source_cores: 8, generator_cores: 8}
