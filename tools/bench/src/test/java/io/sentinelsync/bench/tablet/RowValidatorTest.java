package io.sentinelsync.bench.tablet;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RowValidatorTest {
    private final Fleet fleet = TestWorkloads.createFleet(TestWorkloads.SMALL
            .replace("{urgency: int}", "{urgency: int, notes: text}")
            .replace("replaces: field,", "replaces: field, omit_fields: [orders.urgency],"));
    private final String notes = fleet.getDocuments()
            .getGenerator(0)
            .generateDocument(0)
            .getString("notes")
            .getValue();

    @Test
    void rejectsOmittedColumnOnlyInStreamThatOmitsIt() throws Exception {
        Map<String, Object> row = Map.of("owner", 0, "urgency", 5, "notes", notes);
        validateRow("s0_own[0]", row);

        assertThatThrownBy(() -> validateRow("s1_own[0]", row))
                .hasMessageContaining("expected owner=0 and columns=[notes]");
    }

    @Test
    void rejectsAlteredText() {
        assertThatThrownBy(() -> validateRow("s1_own[0]", Map.of("owner", 0, "notes", notes.substring(1))))
                .hasMessage("Column notes of row orders/0 differs from the source.");
    }

    private void validateRow(String bucketName, Map<String, Object> row) throws IOException, ViolationException {
        var store = new BucketPositions(0, 2);
        store.startCheckpoint(1, 1, Map.of(bucketName, new BucketPositions.Announcement(0, 3)), null);
        RowValidator.validateRow(
                fleet, store.getBucket(bucketName), Keys.createDocumentKey(0, 0), Json.MAPPER.valueToTree(row));
    }
}
