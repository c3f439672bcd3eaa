package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.compileRules;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rules.explain.JsonDocuments;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowIdTest {
    private static final String LEGACY_UUID = "{$binary: {base64: 'AAAAAAAAAAAAAAAAAAAAAQ==', subType: '03'}}";
    private static final List<String> DOCUMENTS = Stream.of(
                    LEGACY_UUID,
                    LEGACY_UUID.replace("AQ==", "Ag=="),
                    LEGACY_UUID.replace("'03'", "'00'"),
                    "{$binary: {base64: '', subType: '00'}}",
                    "null",
                    "{$minKey: 1}",
                    "''",
                    "'a'",
                    "7")
            .map("{_id: %s, nothing: null, empty: ''}"::formatted)
            .toList();

    @ParameterizedTest
    @ValueSource(
            strings = {"_id AS id", "*, _id AS id", "*", "absent AS id", "nothing AS id", "empty AS id", "'' AS id"})
    void givesEveryDocumentItsOwnIdInStreamsAndBucketDefinitions(String columns) {
        String query = "SELECT %s FROM t".formatted(columns);
        for (String yaml : List.of(formatStream(query), "bucket_definitions: {b: {data: [\"%s\"]}}".formatted(query))) {
            assertThat(DOCUMENTS.stream().flatMap(document -> listIds(yaml, document).stream()))
                    .hasSameSizeAs(DOCUMENTS)
                    .doesNotHaveDuplicates()
                    .doesNotContain("");
        }
    }

    @Test
    void generatesIdFromTheEncodedKeyAndKeepsTheDocumentsOtherRows() {
        String yaml = formatStream(
                "SELECT _id AS id FROM t AS generated",
                "SELECT hex(_id) AS id FROM t AS converted",
                "SELECT *, _id AS id FROM t AS own");

        assertThat(listIds(yaml, "{_id: %s, id: 'own-id'}".formatted(LEGACY_UUID)))
                .containsExactly(
                        "_id:05100000000300000000000000000000000000000001",
                        "00000000000000000000000000000001",
                        "own-id");
    }

    private static List<String> listIds(String yaml, String document) {
        return compileRules(yaml).evaluateDocument("t", JsonDocuments.encodeDocument(document)).stream()
                .map(BucketRow::id)
                .toList();
    }
}
