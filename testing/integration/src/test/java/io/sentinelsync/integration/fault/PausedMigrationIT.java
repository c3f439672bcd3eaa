package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An operator pauses a rule set by its name for a reload, which no stream of it may publish in part. */
class PausedMigrationIT extends FaultClusterFixture {
    PausedMigrationIT() {
        super(1);
    }

    @Test
    void movesNoUserFromPausedStreamAndPausesBothStreamsOfMigration() {
        confirmEdit();
        runStreamCommand("pause");
        cluster.getAdmin()
                .deployRules(
                        RULE_SET,
                        RULES.replace("content FROM", "content, owner FROM"),
                        Map.of("migrate", true, "migrationSeconds", 1, "retireAfterSeconds", 3600));
        await().atMost(TIMEOUT).until(() -> listFields("state").contains("streaming"));

        await().during(Duration.ofSeconds(5))
                .atMost(TIMEOUT)
                .until(() -> findCandidate().path("percent").asInt() == 0);
        assertThat(findCandidate().path("migration").path("description").asText())
                .contains("pause");

        runStreamCommand("resume");
        await().atMost(TIMEOUT).until(() -> findCandidate().path("percent").asInt() == 100);
        runStreamCommand("pause");
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(listFields("reasonCode")).containsExactly("STREAM_PAUSED", "STREAM_PAUSED"));

        runStreamCommand("resume");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listFields("state")).containsExactly("streaming", "streaming"));
    }

    private JsonNode findCandidate() {
        return listStreams().stream()
                .filter(stream -> stream.path("role").asText().equals("candidate"))
                .findFirst()
                .orElseThrow();
    }

    private List<String> listFields(String name) {
        return listStreams().stream().map(stream -> stream.path(name).asText()).toList();
    }

    private List<JsonNode> listStreams() {
        return Streams.stream(cluster.getAdmin()
                        .waitForStatus(TIMEOUT, status -> true)
                        .path("streams"))
                .toList();
    }
}
