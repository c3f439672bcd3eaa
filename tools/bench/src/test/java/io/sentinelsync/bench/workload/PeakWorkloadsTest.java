package io.sentinelsync.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.StreamContent;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PeakWorkloadsTest {
    @Test
    void keepsFleetAndWritesOfPeakUnderOneRuleSet() {
        Workload peak = readFile("peak.yaml", Overrides.NONE).parseWorkload();
        Workload single = readFile("peak-one-rule-set.yaml", Overrides.NONE).parseWorkload();
        var fleet = new Fleet(single);

        assertThat(single)
                .usingRecursiveComparison()
                .ignoringFields("name", "streams")
                .isEqualTo(peak);
        assertThat(fleet.getViews()).extracting(StreamContent::getRuleSet).containsExactly("field", "field");
        assertThat(fleet.getTopology().getTablets().stream()
                        .map(fleet::getInitialStream)
                        .distinct())
                .containsExactly(0);
    }

    @Test
    void reducesHotDocumentsOfTabletsCrewsAndRegions() {
        WorkloadFile file =
                readFile("peak.yaml", new Overrides(false, null, null, 0.01, null, null, null, null, null, false));

        assertThat(file.parseWorkload().collections())
                .extracting(Workload.CollectionSpec::documentsPerOwner)
                .containsExactly(1, 1, 2450, 1, 5, 200, 2);
        assertThat(file.describeOverrides()).containsExactly("reduced data", "hot data 0.01");
    }

    private static WorkloadFile readFile(String name, Overrides overrides) {
        return WorkloadFile.readFile(Path.of("..", "..", "workloads", name), overrides);
    }
}
