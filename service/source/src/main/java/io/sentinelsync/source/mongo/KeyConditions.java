package io.sentinelsync.source.mongo;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Expresses a key range as conditions on {@code _id}, one for each type that the range spans.
 *
 * <p>A plain comparison matches only keys of its operand's type. {@code $expr} compares across types, but DocumentDB
 * never serves it from the {@code _id} index, and omits the other types when it serves it from another index.
 */
final class KeyConditions {
    /** The keys that one comparison can match, and the lowest of them. */
    private record TypeRange(BsonValue minValue, KeyRange keys, boolean hasOneKey) {}

    /** NaN is the lowest number, but a comparison with another number never matches it. */
    private static final String SINGLE_KEYS = "[{$minKey: 1}, null, {$numberDouble: 'NaN'}, {$maxKey: 1}]";

    /** An array, a regular expression or undefined cannot be an {@code _id}. */
    private static final String MIN_VALUES = """
            [{$numberDouble: '-Infinity'}, '', {}, {$binary: {base64: '', subType: '00'}},
             {$oid: '000000000000000000000000'}, false, {$date: {$numberLong: '-9223372036854775808'}},
             {$timestamp: {t: 0, i: 0}}, DBPointer('', '000000000000000000000000'), {$code: ''}, {$code: '', $scope: {}}]
            """;

    private static final ImmutableList<TypeRange> TYPE_RANGES = createTypeRanges();

    private KeyConditions() {}

    /** Returns disjoint conditions in key order, which together match exactly the keys of {@code range}. */
    static List<BsonDocument> createConditions(KeyRange range) {
        List<BsonDocument> conditions = new ArrayList<>();
        for (TypeRange type : TYPE_RANGES) {
            DocumentKey start = Comparators.max(range.start(), type.keys().start());
            DocumentKey end = Comparators.min(range.end(), type.keys().end());
            if (start.compareTo(end) < 0) {
                conditions.add(
                        type.hasOneKey() ? new BsonDocument("$eq", type.minValue()) : createBounds(type, start, end));
            }
        }
        return conditions;
    }

    private static BsonDocument createBounds(TypeRange type, DocumentKey start, DocumentKey end) {
        Map<String, DocumentKey> bounds = new LinkedHashMap<>();
        bounds.put(start.isSuccessor() ? "$gt" : "$gte", start);
        if (!end.equals(type.keys().end())) {
            bounds.put(end.isSuccessor() ? "$lte" : "$lt", end);
        }
        return RawBson.encodeKeys(bounds);
    }

    private static ImmutableList<TypeRange> createTypeRanges() {
        List<TypeRange> ranges = new ArrayList<>();
        for (BsonValue value : BsonArray.parse(SINGLE_KEYS)) {
            DocumentKey key = DocumentKey.fromBsonValue(value);
            ranges.add(new TypeRange(value, new KeyRange(key, key.getSuccessor()), true));
        }
        for (BsonValue value : BsonArray.parse(MIN_VALUES)) {
            DocumentKey key = DocumentKey.fromBsonValue(value);
            ranges.add(new TypeRange(value, new KeyRange(key, key.getTypeRange().end()), false));
        }
        return ImmutableList.sortedCopyOf(
                Comparator.comparing(type -> type.keys().start()), ranges);
    }
}
