package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.compileRules;
import static io.sentinelsync.rules.RulesFixture.createRequest;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.rules.explain.JsonDocuments;
import io.sentinelsync.rules.value.InvalidUtf8;
import io.sentinelsync.rules.value.JsonOutput;
import io.sentinelsync.rules.value.SqlValues;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In the documents of these tests, the characters ~ and ^ stand for the invalid bytes E9 and E8. */
class InvalidUtf8Test {
    private static final List<String> SIMILAR_KEYS = List.of("Caf~", "Caf^", "Caf\uFFFD", "Caf?");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            *                              | {v: 'Caf~ Nord'}        | Caf\uFFFD Nord
            *                              | {v: {'a~': ['b^']}}     | {"a\uFFFD":["b\uFFFD"]}
            upper(a) AS v                  | {a: 'Caf~ Nord'}        | CAF\uFFFD NORD
            a ->> 'b' AS v                 | {a: {b: 'x~', c: 'y^'}} | x\uFFFD
            ifnull(a, '{}') AS v           | {a: {b: 'x~'}}          | {"b":"x\uFFFD"}
            a -> 'b' AS v                  | {a: {b: ['x~']}}        | ["x\uFFFD"]
            hex(a) AS v                    | {a: 'x~'}               | 78E9
            """)
    void substitutesReplacementCharacterInColumns(String columns, String document, String expectedValue) {
        Bytes data =
                evaluateRow("SELECT %s FROM t".formatted(columns), document).data();

        assertThat(Utf8.isWellFormed(data.toArray())).isTrue();
        assertThat(Json.decode(data, JsonNode.class).get("v").textValue()).isEqualTo(expectedValue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_id", "'p-' || _id", "lower(_id)", "hex(_id)", "owner ->> 'name'", "owner"})
    void givesDistinctIdsToDistinctKeys(String idExpression) {
        Stream<String> storedIds = SIMILAR_KEYS.stream()
                .map(key -> evaluateRow(
                        "SELECT %s AS id FROM t".formatted(idExpression),
                        "{_id: '%s', owner: {name: '%s'}}".formatted(key, key)))
                .map(row -> Bytes.fromUtf8(row.id()).toUtf8());

        assertThat(storedIds).doesNotHaveDuplicates();
    }

    /** The expected value is whether release 0.5.0 rejects the document. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT a FROM t                          | {a: 'x~'}                | true
            SELECT * FROM t                          | {'a~': 1}                | true
            SELECT a FROM t                          | {a: [{b: 'x~'}]}         | true
            SELECT length(a) AS v FROM t             | {a: 'x~'}                | true
            SELECT b FROM t WHERE a ->> 'c' = 1      | {a: {c: 1, d: 'x~'}}     | true
            SELECT b FROM t WHERE a = auth.user_id() | {a: 'x~'}                | true
            SELECT b FROM t                          | {a: 'x~', b: 'y'}        | false
            SELECT * FROM t WHERE a != ''            | {a: '\uFFFD', b: ['\u00e9']} | false
            """)
    void marksRowsOfDocumentInWhichItReadsInvalidUtf8(String query, String document, boolean isExpected) {
        assertThat(evaluateRow(query, document).hasInvalidSource()).isEqualTo(isExpected);
    }

    @Test
    void givesEachUserOnlyRowsWithExactlyItsKey() {
        var fixture = new RulesFixture(formatStream("SELECT _id AS id FROM t WHERE auth.user_id() IN t.owners"));
        SIMILAR_KEYS.forEach(key -> fixture.insertDocument(
                "t", encodeDocument("{_id: %d, owners: ['ana', '%s']}".formatted(SIMILAR_KEYS.indexOf(key), key))));

        assertThat(listVisibleIds(fixture, "ana")).containsExactly("0", "1", "2", "3");
        assertThat(listVisibleIds(fixture, "Caf\uFFFD")).containsExactly("2");
        assertThat(listVisibleIds(fixture, "Caf?")).containsExactly("3");
        assertThat(listVisibleIds(fixture, "Caf\\ud9e9")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner IN auth.user_id()", "owner = auth.user_id() ->> 0"})
    void selectsNoInvalidKeyByEscapeSequenceInJsonText(String condition) {
        var fixture = new RulesFixture(formatStream("SELECT _id AS id FROM t WHERE " + condition));
        fixture.insertDocument("t", encodeDocument("{_id: 0, owner: 'Caf~'}"));
        fixture.insertDocument("t", encodeDocument("{_id: 1, owner: 'Caf\\n'}"));

        assertThat(listVisibleIds(fixture, "[\\'Caf\\\\n\\']")).containsExactly("1");
        assertThat(listVisibleIds(fixture, "[\\'Caf\\\\ud9e9\\']")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A blob becomes text with U+FFFD; see journal/bugs/rules/bug-blob-cast-merges-keys.md",
            withExceptions = AssertionError.class)
    void givesUserNoRowOfAnotherBlobKey() {
        assertThat(listIdsOfBlobOwner("00000000-0000-0000-0000-0000000000e8")).isEmpty();
    }

    @Test
    void givesUserTheRowsOfItsOwnBlobKey() {
        assertThat(listIdsOfBlobOwner("00000000-0000-0000-0000-0000000000e9")).containsExactly("1");
    }

    /** The only document's owner is 15 zero bytes and E9. */
    private static List<String> listIdsOfBlobOwner(String userId) {
        var fixture = new RulesFixture(formatStream(
                "SELECT _id AS id FROM t WHERE CAST(owner AS text) = CAST(uuid_blob(auth.user_id()) AS text)"));
        fixture.insertDocuments("t", "{_id: 1, owner: {$binary: {base64: 'AAAAAAAAAAAAAAAAAAAA6Q==', subType: '00'}}}");
        return listVisibleIds(fixture, userId);
    }

    @Test
    void joinsOnExactBytes() {
        var fixture = new RulesFixture(formatStream(
                "SELECT _id AS id FROM t WHERE site IN (SELECT site FROM members WHERE name = auth.user_id())"));
        for (int index = 0; index < SIMILAR_KEYS.size(); index++) {
            Bytes document = encodeDocument(
                    "{_id: %d, name: 'user%d', site: '%s'}".formatted(index, index, SIMILAR_KEYS.get(index)));
            fixture.insertDocument("t", document);
            fixture.insertDocument("members", document);
        }

        for (int index = 0; index < SIMILAR_KEYS.size(); index++) {
            assertThat(listVisibleIds(fixture, "user" + index)).containsExactly(String.valueOf(index));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'a~': 1, 'a^': 2}", "{v: {'a\uFFFD': 1, 'a~': 2}}"})
    void rejectsFieldNamesThatWouldBecomeEqual(String document) {
        assertThatThrownBy(() -> evaluateRow("SELECT * FROM t", document))
                .isInstanceOf(DocumentRejectedException.class)
                .hasMessageContaining("two field names");
    }

    @Test
    void keepsEveryByteInValuesAndStoresKeysAsValidUtf8() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            var bytes = new byte[random.nextInt(8)];
            random.nextBytes(bytes);

            String value = InvalidUtf8.decodeText(bytes, 0, bytes.length);

            assertThat(SqlValues.toBlob(value).toArray()).isEqualTo(bytes);
            assertThat(UTF_8.newEncoder().canEncode(JsonOutput.formatValue(value)))
                    .isTrue();
        }
    }

    private static List<String> listVisibleIds(RulesFixture fixture, String userId) {
        return fixture.getVisibleRows(createRequest("{'sub': '%s'}".formatted(userId))).stream()
                .map(BucketRow::id)
                .toList();
    }

    private static BucketRow evaluateRow(String query, String document) {
        return compileRules(formatStream(query))
                .evaluateDocument("t", encodeDocument(document))
                .get(0);
    }

    private static Bytes encodeDocument(String json) {
        String bson = new String(JsonDocuments.encodeDocument(json).toArray(), ISO_8859_1);
        return Bytes.wrap(
                bson.replace('~', (char) 0xE9).replace('^', (char) 0xE8).getBytes(ISO_8859_1));
    }
}
