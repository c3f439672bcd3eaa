package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.Migration;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleSetConditionsTest {
    @ParameterizedTest
    @CsvSource({
        "north, false, 500, ''",
        "south, false, 500, refuses its users",
        "south, false, 1000, ''",
        "north, true, 500, has lost its log",
        "north, true, 1000, ''"
    })
    void reportsActiveVersionThatCannotServeItsUsers(String audience, boolean isLost, int permille, String expected) {
        StreamRecord active = new StreamRecord(new StreamId(1), "north", 1, "", false)
                .withTokenPolicies(revision -> Optional.of(TokenPolicy.ofAudience("north")));
        var candidate = new StreamRecord(new StreamId(2), "north", 2, "", false);

        List<Condition> conditions = RuleSetConditions.listConditions(new FakeMetadata()
                .update((metadataView, changes) -> {
                    changes.put(StreamRecord.TABLE.getKey(active.id()), active);
                    changes.put(StreamRecord.TABLE.getKey(candidate.id()), candidate);
                    changes.put(
                            StreamPlacement.TABLE.getKey(active.id()),
                            new StreamPlacement(
                                    active.id().getOnlyShard(),
                                    List.of(),
                                    List.of(),
                                    new NodeId("node-1"),
                                    List.of(),
                                    isLost,
                                    false));
                    changes.put(
                            Migration.TABLE.getKey("north"),
                            new Migration(permille, false, false, new Migration.Pace(1, 1), null));
                    changes.put(
                            RuleSetRecord.TABLE.getKey("north"),
                            new RuleSetRecord(
                                    "north",
                                    TokenPolicy.ofAudience(audience),
                                    active.id(),
                                    candidate.id(),
                                    permille,
                                    permille,
                                    0));
                })
                .join());

        assertThat(conditions)
                .hasSize(expected.isEmpty() ? 0 : 1)
                .allMatch(condition -> condition.message().contains(expected));
    }
}
