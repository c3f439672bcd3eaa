package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Json;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Earlier releases use these JSON field names, which differ from the names of the record components. */
class ReleasedFieldNamesTest {
    @ParameterizedTest
    @CsvSource({
        "io.sentinelsync.raft.LogDirectory$Manifest, lineage, 7",
        "io.sentinelsync.raft.MemberReport, lineage, 7",
        "io.sentinelsync.raft.MemberReport, barrierCommitted, true",
        "io.sentinelsync.raft.RaftProtocol$Header, lineage, 7",
        "io.sentinelsync.raft.RaftProtocol$ProbeRequest, requestBarrier, true"
    })
    void readsAndWritesReleasedFieldName(Class<?> type, String field, String value) throws IOException {
        Object decoded = Json.MAPPER.readValue("{\"%s\": %s}".formatted(field, value), type);

        JsonNode encoded = Json.MAPPER.valueToTree(decoded);
        assertThat(encoded.path(field).asText()).isEqualTo(value);
    }
}
