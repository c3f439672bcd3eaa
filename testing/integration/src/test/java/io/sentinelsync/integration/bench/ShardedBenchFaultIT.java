package io.sentinelsync.integration.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.report.Report;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ShardedBenchFaultIT {
    @Test
    void keepsInvariantsUnderRandomFaultsDuringAMigrationFromFourShardsToTwo(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        String text = BenchWorkloads.extendLightLoad("""
                duration_s: 40
                events:
                - {at_s: 5, action: cutover, from_stream: field, to_stream: field_v2, percent: 50, over_s: 20}
                random_faults:
                  gap_s: {distribution: uniform, min: 0.5, max: 2}
                  duration_s: {distribution: uniform, min: 0.5, max: 2.5}
                  overlap_probability: 0.3
                """)
                .replace("{name: field,", "{name: field, shards: 4,")
                .replace("replaces: field\n", "replaces: field\n  shards: 2\n");
        assertThat(text).contains("shards: 4", "shards: 2");

        Report report = BenchWorkloads.runChecked(text, directory);

        assertThat(report.actions()).hasSizeGreaterThan(2);
    }
}
