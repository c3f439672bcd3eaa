# A load that two cores can carry. Tests append duration_s and their actions.
schema_version: 1
name: light-load
seed: 1
warmup_s: 1
drain_s: 240
service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 1.5}
source: {nodes: 3, replicas: 3}
topology: {tablets: 60, region_count: 4, crew_size: {distribution: uniform, min: 2, max: 6}}
collections:
- {name: work_orders, scope: own, documents_per_owner: 10, size_bytes: 500, fields: {status: string, priority: int, location: object, notes: text}}
- {name: shifts, scope: crew, documents_per_owner: 10, size_bytes: 300, fields: {start: timestamp, hours: array, plan: binary}}
- {name: sites, scope: region, documents_per_owner: 10, size_bytes: 300, fields: {open: bool, notes: text}}
- {name: manuals, scope: global, documents_per_owner: 5, size_bytes: 300, fields: {content: text}}
streams:
- {name: field, collections: all}
- name: field_v2
  replaces: field
  collections: all
  filters: [{collection: shifts, keep_fraction: 0.5}]
  omit_fields: [work_orders.priority]
links:
  lte: {round_trip_ms: 60, jitter_ms: 30, down_kbit_s: 2000, up_kbit_s: 500}
client: {request_timeout_ms: 5000, backoff_initial_ms: 100, backoff_max_ms: 1000, duplicate_request_probability: 0.05}
cohorts:
- {name: probe, fraction: 0.7}
- {name: mobile, fraction: 0.3, link: lte, initial_state: stale, connect_at_s: 1, online_s: 3, offline_s: 2, queued_writes: 2, subscribed_crews: 2}
writers:
- {collection: work_orders, rate: [[0, 60]], operations: {insert: 1, update: 6, delete: 1, move: 2}, move_back_probability: 0.3, move_back_after_ms: 20}
- {collection: shifts, rate: [[0, 10]], operations: {update: 4, move: 1}}
- {collection: sites, rate: [[0, 1]]}
edits:
- {rate: [[0, 15]], collection_weights: {work_orders: 3, shifts: 1}, concurrent_write_probability: 0.1, disconnect_after_request_probability: 0.05}
