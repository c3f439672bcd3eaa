package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.compileRules;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static io.sentinelsync.rules.explain.JsonDocuments.encodeDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.util.List;
import java.util.SplittableRandom;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DocumentEvaluationTest {
    private static final SyncRules ALL_FIELDS = compileRules(formatStream("SELECT * FROM t"));
    private static final SyncRules DECODED_FIELD =
            compileRules(formatStream("SELECT *, ifnull(v, NULL) AS decoded FROM t"));

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            'a' => "a"
            {$symbol:'a'} => "a"
            -7 => -7
            9223372036854775807 => 9223372036854775807
            3.0 => 3
            -0.0 => 0
            0.1 => 0.1
            1e-7 => 1e-7
            0.000001 => 0.000001
            12345678.5 => 12345678.5
            1e22 => 10000000000000000000000
            {$numberDouble:'NaN'} => null
            {$numberDouble:'-Infinity'} => null
            true => 1
            {$oid:'0123456789ABCDEF01234567'} => "0123456789abcdef01234567"
            {$date:'2024-01-02T03:04:05.078Z'} => "2024-01-02T03:04:05.078Z"
            {$date:{$numberLong:'-1'}} => "1969-12-31T23:59:59.999Z"
            {$date:{$numberLong:'253402300800000'}} => "+010000-01-01T00:00:00.000Z"
            {$date:{$numberLong:'-62198755200000'}} => "-000001-01-01T00:00:00.000Z"
            {$numberDecimal:'1.50'} => "1.50"
            {$numberDecimal:'1E+3'} => "1E+3"
            {$uuid:'550e8400-e29b-41d4-a716-446655440000'} => "550e8400-e29b-41d4-a716-446655440000"
            {$timestamp:{t:1,i:2}} => 4294967298
            {$timestamp:{t:4294967295,i:1}} => 18446744069414584321
            {$minKey:1} => null
            {$maxKey:1} => null
            null => null
            """)
    void convertsScalarEquallyWhenCopiedDecodedOrNested(String bson, String expectedJson) {
        assertThat(evaluateRow(DECODED_FIELD, encodeDocument("{v:" + bson + "}"))
                        .toUtf8())
                .isEqualTo("{\"decoded\":%s,\"v\":%s}", expectedJson, expectedJson);
        assertThat(parseRow(ALL_FIELDS, encodeDocument("{v:[" + bson + "]}"))
                        .get("v")
                        .textValue())
                .isEqualTo("[" + expectedJson + "]");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            {b:{}, a:[[], 'x,']} => {"b":{},"a":[[],"x,"]}
            {a:{$undefined:true}, b:{$binary:{base64:'AA==',subType:'00'}}} => {}
            [{$undefined:true}, {$binary:{base64:'AA==',subType:'04'}}] => [null,null]
            {$regularExpression:{pattern:'a',options:'i'}} => {"pattern":"a","options":"i"}
            {$code:'f()'} => {"code":"f()","scope":null}
            {$code:'f()',$scope:{a:1}} => {"code":"f()","scope":{"a":1}}
            {$dbPointer:{'$ref':'d.c','$id':{'$oid':'0123456789abcdef01234567'}}} => {"collection":"c","oid":"0123456789abcdef01234567","db":"d","fields":{}}
            """)
    void convertsStructuredValueToJsonText(String bson, String expectedText) {
        JsonNode row = parseRow(DECODED_FIELD, encodeDocument("{v:%s, nested:[%s]}".formatted(bson, bson)));

        assertThat(row.get("v").textValue()).isEqualTo(expectedText);
        assertThat(row.get("decoded").textValue()).isEqualTo(expectedText);
        assertThat(row.get("nested").textValue()).isEqualTo("[" + expectedText + "]");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            edition: 1 => ["1970-01-01 00:00:01.500Z",1]
            edition: 2, fixed_booleans_in_json: true => ["1970-01-01T00:00:01.500Z",true]
            timestamps_iso8601: true, timestamp_max_precision: seconds => ["1970-01-01T00:00:01Z",1]
            """)
    void appliesConversionOptions(String config, String expectedText) {
        SyncRules rules =
                compileRules("{config: {%s}, bucket_definitions: {b: {data: [SELECT * FROM t]}}}".formatted(config));

        assertThat(parseRow(rules, encodeDocument("{v:[{$date:1500}, true]}"))
                        .get("v")
                        .textValue())
                .isEqualTo(expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            s IN ('abc', 'x') => 1
            s IN ('abc') => 1
            s IN ('["abc"]') => 1
            s NOT IN ('abc') => 0
            s IN () => 0
            2 IN list => 1
            list && '[3,2.0]' => 1
            -n => -7
            n * 1.0 => 7.0
            n NOTNULL => 1
            n ISNULL => 0
            substring(s FROM 2 FOR 1) => "b"
            list ->> 1 || 'x' => "2x"
            '''' || '\\' => "'\\\\"
            "a.b" + current + order => 6
            t.table_name() || t.schema() => "tapp"
            """)
    void evaluatesExpression(String expression, String expectedJson) {
        SyncRules rules = compileRules(formatStream("SELECT " + expression + " AS v FROM t"));

        assertThat(evaluateRow(rules, encodeDocument("{s:'abc', n:7, list:[1,2], 'a.b':1, current:2, order:3}"))
                        .toUtf8())
                .isEqualTo("{\"v\":" + expectedJson + "}");
    }

    @Test
    void omitsBlobsAndMissingFieldsButKeepsNull() {
        SyncRules rules = compileRules(formatStream("SELECT a, b, c, base64(b) AS d FROM t"));

        assertThat(evaluateRow(rules, encodeDocument("{a:null, b:{$binary:{base64:'AQI=',subType:'02'}}}"))
                        .toUtf8())
                .isEqualTo("{\"a\":null,\"d\":\"AQI=\"}");
    }

    @Test
    void takesIdFromWildcard() {
        assertThat(ALL_FIELDS.evaluateDocument("t", encodeDocument("{_id:1, id:2}")))
                .extracting(BucketRow::id)
                .containsExactly("2");
    }

    @Test
    void encodesRowOnceForDistinctBuckets() {
        SyncRules rules = compileRules(
                formatStream("SELECT _id AS id FROM t WHERE auth.user_id() IN users OR owner = auth.user_id()"));

        List<BucketRow> rows = rules.evaluateDocument("t", encodeDocument("{_id:1, users:['a','b','a'], owner:'b'}"));

        assertThat(rows).extracting(BucketRow::bucket).containsExactly("s|0[\"a\"]", "s|0[\"b\"]");
        assertThat(rows.get(0).data()).isSameAs(rows.get(1).data());
    }

    @Test
    void appliesEveryMatchingCollectionPattern() {
        SyncRules rules = compileRules(
                formatStream("SELECT id FROM \"l%\" AS x", "SELECT id FROM \"log%\"", "SELECT id FROM log AS y"));
        Bytes document = encodeDocument("{id:1}");

        assertThat(rules.evaluateDocument("log", document))
                .extracting(BucketRow::table)
                .containsExactly("x", "log", "y");
        assertThat(rules.evaluateDocument("logs", document))
                .extracting(BucketRow::table)
                .containsExactly("x", "logs");
        assertThat(rules.evaluateDocument("lists", document))
                .extracting(BucketRow::table)
                .containsExactly("x");
        assertThat(rules.readsCollection("other")).isFalse();
    }

    @Test
    void rejectsDocumentOnlyPastSizeOrDepthLimit() {
        assertThat(evaluateRow(ALL_FIELDS, encodeDocument(new BsonDocument("v", new BsonString("x".repeat(15 << 20)))))
                        .length())
                .isEqualTo((15 << 20) + 8);
        assertThat(parseRow(ALL_FIELDS, encodeDocument("{v:" + "[".repeat(20) + "]".repeat(20) + "}"))
                        .get("v")
                        .textValue())
                .hasSize(40);

        assertThatThrownBy(() -> evaluateRow(
                        ALL_FIELDS, encodeDocument(new BsonDocument("v", new BsonString("\"".repeat(8 << 20))))))
                .isInstanceOf(DocumentRejectedException.class)
                .hasMessageContainingAll("rule 's' (line 3)", "size limit");
        assertThatThrownBy(() -> evaluateRow(ALL_FIELDS, encodeDocument("{v:" + "[".repeat(21) + "]".repeat(21) + "}")))
                .isInstanceOf(DocumentRejectedException.class)
                .hasMessageContaining("depth limit");
    }

    /** Of two rows with one bucket, table and ID, only the later query's is sent. */
    @Test
    void exposesNoReplacedRowIfTheReplacingQueryFails() {
        String[] queries = {
            "SELECT _id AS id, salary FROM t",
            "SELECT _id AS id, hex(uuid_blob(badge)) AS badge FROM t WHERE is_private = 1"
        };

        assertThat(listAcceptedRows(
                        "{_id: 1, salary: 5, is_private: 1, badge: '00000000-0000-0000-0000-000000000000'}", queries))
                .singleElement()
                .matches(row -> !row.data().toUtf8().contains("salary"));
        assertThat(listAcceptedRows("{_id: 1, salary: 5, is_private: 1, badge: 'no UUID'}", queries))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A failed query rejects the whole document; see journal/bugs/rules/bug-failed-query-removes-all-rows.md",
            withExceptions = AssertionError.class)
    void keepsRowOfAnotherTableIfOneQueryFails() {
        assertThat(listAcceptedRows(
                        "{_id: 1, badge: 'no UUID'}",
                        "SELECT _id AS id FROM t",
                        "SELECT _id AS id, hex(uuid_blob(badge)) AS badge FROM t AS badges"))
                .map(BucketRow::table)
                .containsExactly("t");
    }

    private static List<BucketRow> listAcceptedRows(String document, String... queries) {
        try {
            return compileRules(formatStream(queries)).evaluateDocument("t", encodeDocument(document));
        } catch (DocumentRejectedException e) {
            return List.of();
        }
    }

    @Test
    void roundTripsRandomStringsAndDoubles() {
        var random = new SplittableRandom(1);
        int[] specialCodePoints = {'"', '\\', '\n', 1, 0x1f, ' ', '!', '#', ']', 0x7f, 0xa2, 0x71c, 0x2028, 0x1f600};
        for (int i = 0; i < 10_000; i++) {
            int[] codePoints = random.ints(random.nextInt(40), 0, 100)
                    .map(index -> index < specialCodePoints.length ? specialCodePoints[index] : 'a')
                    .toArray();
            var text = new String(codePoints, 0, codePoints.length);
            double real = random.nextDouble(-1, 1) * Math.pow(10, random.nextInt(-30, 30));
            var nested = new BsonDocument(text, new BsonString(text)).append("real", new BsonDouble(real));

            JsonNode row = parseRow(ALL_FIELDS, encodeDocument(nested.clone().append("v", nested)));

            for (JsonNode object :
                    List.of(row, Json.decode(Bytes.fromUtf8(row.get("v").textValue()), JsonNode.class))) {
                assertThat(object.get(text).textValue()).isEqualTo(text);
                assertThat(object.get("real").doubleValue()).isEqualTo(real);
            }
        }
    }

    @Test
    void yieldsValidJsonOrRejectsMutatedBson() {
        var document = new BsonDocument("v", new BsonArray(BsonSamples.VALUES));
        BsonSamples.VALUES.forEach(value -> document.append("f" + document.size(), value));
        byte[] original = encodeDocument(document).toArray();
        int rejectedCount = 0;
        int caseCount = 10 * Integer.getInteger("fuzz.caseCount", 2000);
        for (int seed = 0; seed < caseCount; seed++) {
            var random = new SplittableRandom(seed);
            byte[] mutated = new byte[3 + original.length];
            System.arraycopy(original, 0, mutated, 3, original.length);
            for (int i = random.nextInt(3); i >= 0; i--) {
                mutated[random.nextInt(mutated.length)] = (byte) random.nextInt(random.nextBoolean() ? 20 : 256);
            }
            try {
                Bytes data = evaluateRow(DECODED_FIELD, Bytes.wrap(mutated, 3, original.length));
                JsonNode row = Json.decode(data, JsonNode.class);
                assertThat(Utf8.isWellFormed(data.toArray()))
                        .as("seed=%d", seed)
                        .isTrue();
                assertThat(row.path("decoded").textValue())
                        .as("seed=%d", seed)
                        .isEqualTo(row.path("v").textValue());
            } catch (DocumentRejectedException e) {
                rejectedCount++;
            } catch (RuntimeException e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
        assertThat(rejectedCount).isBetween(caseCount / 10, caseCount / 10 * 9);
    }

    private static Bytes evaluateRow(SyncRules rules, Bytes bson) {
        return rules.evaluateDocument("t", bson).get(0).data();
    }

    private static JsonNode parseRow(SyncRules rules, Bytes bson) {
        return Json.decode(evaluateRow(rules, bson), JsonNode.class);
    }
}
