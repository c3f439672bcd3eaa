package io.sentinelsync.source;

import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonValue;

/** BSON values that cover every type and its edge cases. */
public final class BsonSamples {
    private BsonSamples() {}

    /** Returns distinct legal values of {@code _id} of every type, in MongoDB's ascending order. */
    public static List<BsonValue> createAscendingIds() {
        return BsonArray.parse("""
                [{$minKey: 1}, null,
                 {$numberDouble: "NaN"}, {$numberDouble: "-Infinity"}, {$numberDecimal: "-1E+6000"}, -1.5e300,
                 {$numberLong: "-9223372036854775808"}, -101, -100, -1.25, -1.2, -1, {$numberDecimal: "-1E-6100"},
                 0, 4.9e-324, {$numberDecimal: "0.1"}, 0.1, 1, 1.5, 2, 10, 11, 100, 101,
                 9007199254740992.0, {$numberLong: "9007199254740993"}, {$numberLong: "9223372036854775807"},
                 9223372036854775808.0, {$numberDecimal: "9.999999999999999999999999999999999E+6144"},
                 {$numberDouble: "Infinity"},
                 "", "\\u0000", "\\u0000a", "\\u0001", "\\u0002", "$_id", "1", "A", "a", "a\\u0000", "ab", {$symbol: "symbol"},
                 "\\uffff", "\\ud83d\\ude00",
                 {}, {b: null}, {a: 1}, {a: 1, b: 2}, {b: 0}, {b: 2, a: 1}, {a: "x"}, {a: {b: 1}}, {a: []}, {a: [1]},
                 {a: [1, "x"]}, {a: [2]}, {a: true},
                 {$binary: {base64: "", subType: "00"}}, {$binary: {base64: "/w==", subType: "00"}},
                 {$binary: {base64: "AA==", subType: "80"}}, {$binary: {base64: "AAA=", subType: "00"}},
                 {$binary: {base64: "AQ==", subType: "02"}}, {$uuid: "00112233-4455-6677-8899-aabbccddeeff"},
                 {$oid: "000000000000000000000001"}, {$oid: "ff0000000000000000000000"}, false, true,
                 {$date: {$numberLong: "-1"}}, {$date: {$numberLong: "0"}}, {$date: {$numberLong: "1800000000000"}},
                 {$timestamp: {t: 1, i: 2}}, {$timestamp: {t: 2, i: 1}},
                 DBPointer("b.c", "000000000000000000000001"),
                 DBPointer("a.bc", "000000000000000000000001"),
                 {$code: "f()"}, {$code: "f()", $scope: {x: 1}}, {$maxKey: 1}]
                """).getValues();
    }

    /** Returns the values of {@link #createAscendingIds} and those that cannot be an {@code _id}. */
    public static List<BsonValue> createFieldValues() {
        List<BsonValue> values = new ArrayList<>(createAscendingIds());
        values.addAll(BsonArray.parse("""
                [[], [1, [2.5, null], {a: "x"}], {$regularExpression: {pattern: "^a", options: "i"}}, {$undefined: true},
                 {$numberDouble: "-0.0"}, {$numberDecimal: "NaN"}, {$numberDecimal: "1.00"}, "quote \\" and \\\\ and \\n"]
                """));
        return values;
    }
}
