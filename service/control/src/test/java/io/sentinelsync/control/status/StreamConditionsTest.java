package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.storage.StorageStatus;
import io.sentinelsync.stream.StreamState;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StreamConditionsTest {
    private static final NodeId NODE_ID = new NodeId("node-1");

    @Test
    void reportsBypassOfSpoolsOnlyForStreamThatIsNotPaused() {
        assertThat(listConditions(createStream("north", "STREAM_PAUSED", null)))
                .map(Condition::code)
                .containsExactly(Code.STREAM_STALLED);
        assertThat(listConditions(createStream("north", "BARRIER_TIMEOUT", null)))
                .map(Condition::code)
                .contains(Code.STREAM_BYPASSES_SPOOLS);
    }

    @Test
    void namesHeldVersionOfChangeInPlace() {
        var hold = new MigrationView(
                0, false, false, 0, null, null, "A table is empty.", "Version 2 is held until confirmed", null);

        assertThat(listConditions(createStream("north", "", hold)))
                .filteredOn(condition -> condition.code() == Code.DEPLOYMENT_HELD)
                .map(Condition::message)
                .singleElement()
                .asString()
                .contains("version 1) keeps serving. Version 2 is held", "A table is empty.");
    }

    @Test
    void attributesStalledStreamToUnknownUserOnlyIfThereIsOneRuleSet() {
        StreamView paused = createStream("north", "STREAM_PAUSED", null);

        assertThat(explainUnknownUser(List.of(paused)).get(0)).startsWith("Stream ");
        assertThat(explainUnknownUser(List.of(paused, createStream("south", "", null)))
                        .get(0))
                .startsWith("Only if the user belongs to rule set north: Stream ");
    }

    private static List<String> explainUnknownUser(List<StreamView> streams) {
        return UserDiagnosis.explainUser(
                List.of(),
                List.of(),
                new ClusterStatus(
                        Instant.EPOCH,
                        NODE_ID,
                        streams,
                        List.of(),
                        FeatureLevel.LATEST,
                        null,
                        List.of(),
                        new StorageStatus(List.of(), 0, 0),
                        null,
                        null,
                        listConditions(streams.get(0)),
                        null,
                        List.of()));
    }

    private static List<Condition> listConditions(StreamView stream) {
        return StreamConditions.listConditions(stream, Set.of(NODE_ID), Set.of(), true);
    }

    /** The stream has not read the spools for a minute, and is stalled unless {@code stallCode} is empty. */
    private static StreamView createStream(String ruleSet, String stallCode, @Nullable MigrationView migration) {
        var status = new StreamStatus(
                new StreamId(ruleSet.charAt(0)),
                NODE_ID,
                stallCode.isEmpty() ? StreamState.STREAMING : StreamState.STALLED,
                stallCode,
                "",
                1,
                0,
                "",
                0,
                0,
                0,
                false,
                60_000,
                null,
                0,
                List.of(),
                new StreamStatus.Counters(0, 0, 0, 0, 0),
                null);
        return new StreamView(
                status,
                List.of(NODE_ID),
                ruleSet,
                1,
                ruleSet,
                List.of(ruleSet),
                null,
                "active",
                100,
                0,
                null,
                null,
                migration,
                0L,
                0L,
                List.of(),
                0,
                null);
    }
}
