# The demo appends duration_s and the crash of the stream's leader.
schema_version: 1
name: demo
seed: 1
warmup_s: 0
drain_s: 60
service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 1.5}
source: {nodes: 3, replicas: 3, retention_s: 3600}
topology: {tablets: 200, region_count: 4, crew_size: 5}
collections:
- {name: work_orders, scope: own, documents_per_owner: 20, size_bytes: 1000, fields: {status: string, notes: text}}
- {name: shifts, scope: crew, documents_per_owner: 10, size_bytes: 400, fields: {start: timestamp, notes: text}}
streams:
- {name: default, collections: all}
client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 1000}
cohorts:
- {name: technicians, fraction: 1}
writers:
- {collection: work_orders, rate: [[0, 100]], operations: {insert: 1, update: 7, delete: 1, move: 1}}
- {collection: shifts, rate: [[0, 10]]}
edits:
- {rate: [[0, 8]], collection_weights: {work_orders: 1}}
