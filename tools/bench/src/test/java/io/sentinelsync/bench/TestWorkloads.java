package io.sentinelsync.bench;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.WorkloadFile;

/** A small workload that tests extend. */
public final class TestWorkloads {
    public static final String SMALL = """
            schema_version: 1
            name: small
            seed: 7
            duration_s: 100
            service: {nodes: 3, cores_per_node: 2, memory_gib_per_node: 2}
            source: {nodes: 3, retention_bytes: 1000000, snapshot_read_mb_s: 100}
            topology: {tablets: 40, region_count: 2, crew_size: 4}
            collections:
            - {name: orders, scope: own, documents_per_owner: 3, size_bytes: 200, fields: {urgency: int}}
            - {name: shifts, scope: crew, documents_per_owner: 2, size_bytes: 200, fields: {urgency: int}}
            streams:
            - {name: field, collections: [orders, shifts]}
            - {name: field_v2, replaces: field, collections: [orders, shifts]}
            cohorts:
            - {name: probe, fraction: 0.25}
            - {name: mobile, fraction: 0.75}
            """;

    private TestWorkloads() {}

    public static WorkloadFile createFile(String text) {
        return new WorkloadFile("test.yaml", text, Overrides.NONE);
    }

    public static Fleet createFleet(String text) {
        return new Fleet(createFile(text).parseWorkload());
    }
}
