package io.sentinelsync.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.io.MoreFiles;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
    private static final Overrides SCALE_DOWN =
            new Overrides(true, null, null, null, null, null, null, null, null, false);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            schema_version: 1 | schema_version: 2     | test.yaml:1: schema_version: expected version 1, found "2".
            seed: 7           | sed: 7                | test.yaml:1: the field "seed" is required.
            tablets: 40       | tablets: -4           | test.yaml:7: topology.tablets: expected an integer of at least 1
            crew_size: 4      | crewsize: 4           | test.yaml:7: topology.crewsize: unknown field
            crew_size: 4      | tablets: 4            | test.yaml:7: topology.tablets: duplicate field.
            scope: crew       | scope: team           | test.yaml:10: collections[1].scope: expected one of [own, crew,
            name: shifts      | name: a"b             | test.yaml:10: collections[1].name: the name
            replaces: field   | replaces: field_v2    | forms a cycle
            fraction: 0.75    | fraction: 0.5         | the fractions must sum to 1, found 0.75
            duration_s: 100   | duration_s: [100      | test.yaml is not valid YAML
            """)
    void namesLineFieldAndCauseOfError(String original, String replacement, String expectedMessage) {
        WorkloadFile file = TestWorkloads.createFile(TestWorkloads.SMALL.replace(original, replacement));

        assertThatThrownBy(file::parseWorkload)
                .isInstanceOf(ServiceException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void acceptsByteOrderMarkCarriageReturnsAndMergeKeys() {
        String text = TestWorkloads.SMALL
                .replace("- {name: field,", "- &first {name: field,")
                .replace("replaces: field, collections: [orders, shifts]", "replaces: field, <<: *first");

        assertThat(TestWorkloads.createFile("\uFEFF" + text.replace("\n", "\r\n"))
                        .parseWorkload())
                .isEqualTo(TestWorkloads.createFile(TestWorkloads.SMALL).parseWorkload());
    }

    @Test
    void scalesSizesRatesLimitsAndTimes() {
        Workload workload = new WorkloadFile("test.yaml", TestWorkloads.SMALL + """
                writers: [{collection: orders, rate: [[0, 100], [90, 300]]}]
                events: [{action: bulk_write, at_s: 50, over_s: 40, collection: orders, count: 1000}]
                pass_criteria: {limits: [{metric: service_cores, statistic: mean, at_most: 32, windows_s: [[80, 100]]}]}
                scale_down:
                  factor: 0.5
                  service: {nodes: 2, cores_per_node: 1, memory_gib_per_node: 1}
                  time_compression: {window_s: [20, 80], factor: 0.5}
                """, SCALE_DOWN).parseWorkload();

        assertThat(workload.population().tablets()).isEqualTo(20);
        assertThat(workload.budget().nodes()).isEqualTo(2);
        assertThat(workload.durationSeconds()).isEqualTo(70);
        assertThat(workload.source().behavior().retentionBytes()).isEqualTo(500_000);
        assertThat(workload.source().behavior().snapshotReadMbPerSecond()).isCloseTo(50, within(0.01));
        assertThat(workload.writers().get(0).rate().points())
                .containsExactly(new Rate.Point(0, 50), new Rate.Point(60, 150));
        assertThat(workload.actions().get(0))
                .extracting("atSeconds", "overSeconds", "parameters.count")
                .containsExactly(35.0, 25.0, 500L);
        assertThat(workload.passCriteria().limits().get(0))
                .extracting("atMost", "windows")
                .containsExactly(17.0, List.of(new Interval(50, 70)));
    }

    @Test
    void reducesColdDataOnlyIfDiskIsTooSmall() {
        WorkloadFile peak = WorkloadFile.readFile(Path.of("../../workloads/peak.yaml"), SCALE_DOWN);

        assertThat(peak.fitToDisk(2_000_000_000_000L).describeOverrides()).doesNotContain("reduced data");
        assertThat(peak.fitToDisk(1_000_000_000_000L).describeOverrides()).contains("reduced data");
    }

    @Test
    void parsesEveryShippedWorkloadAndServesEveryTablet() throws IOException {
        assertThat(MoreFiles.listFiles(Path.of("../../workloads"))).isNotEmpty().allSatisfy(path -> {
            var fleet = new Fleet(WorkloadFile.readFile(path, SCALE_DOWN).parseWorkload());
            assertThat(fleet.getTopology().getTablets().stream()
                            .map(fleet::getInitialStream)
                            .min()
                            .orElseThrow())
                    .isNotNegative();
        });
    }

    @Test
    void drawsReproducibleCampaignOfAllFaultKinds() {
        WorkloadFile file = WorkloadFile.readFile(Path.of("../../workloads/random-faults.yaml"), Overrides.NONE);
        List<Action> faults = file.parseWorkload().randomFaults();

        assertThat(faults)
                .hasSizeGreaterThan(500)
                .isEqualTo(file.parseWorkload().randomFaults());
        assertThat(faults)
                .extracting(Action::kind)
                .containsAll(EnumSet.range(ActionKind.ROLLING_RESTART, ActionKind.DAMAGE_SENTINEL));
    }
}
