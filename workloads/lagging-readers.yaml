schema_version: 1
name: lagging-readers
description: A burst puts the readers 6 s behind a source that keeps 13 s. Both readers then pause, and every node restarts.
seed: 7
warmup_s: 20
duration_s: 130
drain_s: 60

service: {nodes: 3, cores_per_node: 1, memory_gib_per_node: 3}

source:
  nodes: 3
  replicas: 3
  write_latency_ms: {distribution: lognormal, mean: 3, sigma: 0.3, max: 30}
  delivery_delay_ms: {distribution: lognormal, mean: 3, sigma: 0.4, max: 30}
  document_write_limit_per_s: 500
  retention_s: 13
  # 1.1 times the change events of the writers, edits and bumps, so a reader makes up 1 s of lag in 10 s.
  node_mb_s: 4.58
  snapshot_read_mb_s: 800
  empty_batch_token: false

topology:
  tablets: 2000
  region_count: 20
  region_weights: [12, 8, 7, 6, 6, 5, 5, 5, 5, 5, 4, 4, 4, 4, 4, 4, 3, 3, 3, 3]
  crew_size: {distribution: uniform, min: 3, max: 7}

collections:
- name: shifts
  scope: crew
  documents_per_owner: 10
  # A reply of the source to a lagging reader then exceeds 1 MiB, so the streams receive it as a backlog.
  size_bytes: 8000
  compression_ratio: 2.2
  fields: {starts: timestamp, vehicle: string, remark: text}

streams:
- {name: a, regions: [0, 1], cohorts: [probe], collections: all}
- {name: b, regions: [0, 1], cohorts: [b], collections: all}
- {name: c, regions: [0, 1], cohorts: [c], collections: all}

links:
  datacenter: {round_trip_ms: 0.5, jitter_ms: 0, down_kbit_s: 1000000, up_kbit_s: 1000000}

client: {request_timeout_ms: 30000, backoff_initial_ms: 100, backoff_max_ms: 5000, duplicate_request_probability: 0.001}

cohorts:
- {name: probe, fraction: 0.4, link: datacenter}
- {name: b, fraction: 0.3, link: datacenter}
- {name: c, fraction: 0.3, link: datacenter}

writers:
- {name: planning, collection: shifts, rate: [[0, 300], [90, 300], [91, 20]]}

# The edits cause over 100 bumps a second, so that 6 s of lag is as many counters as 2 s at the peak.
edits:
- {name: technicians, cohorts: [probe], rate: [[0, 200]], collection_weights: {shifts: 1}}

events:
- {action: bulk_write, at_s: 10, over_s: 1, collection: shifts, count: 3400}

# The pause starts more than one retention period after the burst, when a spool that has copied nothing since has expired.
faults:
- {action: pause, at_s: 26, target: readers, duration_s: 1.5}
- {action: rolling_restart, at_s: 36, over_s: 45}

pass_criteria:
  invariants: [no_early_answer, no_lost_answer, whole_checkpoints, monotonic_checkpoints, exactly_once_in_order,
    slice_isolation, final_convergence, no_silent_resnapshot]
  resnapshots: {required: [], allowed: []}
  limits:
  - {metric: confirmation_ms, statistic: p99, at_most: 500, cohorts: [probe], windows_s: [[115, 130]]}
  - {metric: full_downloads, statistic: total, at_most: 0}
  - {metric: unplanned_restarts, statistic: total, at_most: 0}

# Only pins the processes, on a machine of 8 cores.
scale_down:
  factor: 1
  service: {nodes: 3, cores_per_node: 1, memory_gib_per_node: 3}
  source_cores: 2
  generator_cores: 3
