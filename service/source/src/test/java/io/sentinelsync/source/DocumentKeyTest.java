package io.sentinelsync.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.bson.BsonArray;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentKeyTest {
    @Test
    void ordersKeysAndTheirSuccessorsAcrossTypes() {
        List<DocumentKey> bounds = new ArrayList<>(List.of(DocumentKey.BEFORE_ALL));
        for (BsonValue id : BsonSamples.createAscendingIds()) {
            DocumentKey key = DocumentKey.fromBsonValue(id);
            bounds.addAll(List.of(key, key.getSuccessor()));
        }
        bounds.add(DocumentKey.AFTER_ALL);

        assertThat(bounds).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void decodesEveryValueToAnEqualKey() {
        for (BsonValue value : BsonSamples.createFieldValues()) {
            DocumentKey key = DocumentKey.fromBsonValue(new BsonDocument("nested", value));

            assertThat(DocumentKey.fromBsonValue(key.toBsonValue())).isEqualTo(key);
            assertThat(key.isSuccessor()).isFalse();
            assertThat(key.getSuccessor().isSuccessor()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[1, {$numberLong: '1'}, 1.0, {$numberDecimal: '1.00'}]",
                "[0, {$numberDouble: '-0.0'}, {$numberDecimal: '-0E+10'}]",
                "[1200, 1200.0, {$numberDecimal: '1.2E+3'}]",
                "[{$numberDouble: 'NaN'}, {$numberDecimal: 'NaN'}]",
                "[{$numberDouble: '-Infinity'}, {$numberDecimal: '-Infinity'}]",
                "[{a: [1]}, {a: [1.0]}]",
                "['a', {$symbol: 'a'}]"
            })
    void givesEquivalentValuesOneKey(String json) {
        assertThat(BsonArray.parse(json).stream()
                        .map(DocumentKey::fromBsonValue)
                        .distinct())
                .hasSize(1);
    }

    @Property(tries = 5000)
    void ordersNumbersByExactValue(@ForAll("createNumbers") BsonValue left, @ForAll("createNumbers") BsonValue right) {
        DocumentKey leftKey = DocumentKey.fromBsonValue(left);

        assertThat(Integer.signum(leftKey.compareTo(DocumentKey.fromBsonValue(right))))
                .isEqualTo(toExactValue(left).compareTo(toExactValue(right)));
        assertThat(toExactValue(leftKey.toBsonValue())).isEqualByComparingTo(toExactValue(left));
    }

    @Provide
    Arbitrary<BsonValue> createNumbers() {
        return Arbitraries.oneOf(
                Arbitraries.integers().between(-200, 200).map(BsonInt32::new),
                Arbitraries.longs().map(BsonInt64::new),
                Arbitraries.doubles().between(-200, 200).map(BsonDouble::new),
                Arbitraries.longs()
                        .map(Double::longBitsToDouble)
                        .filter(Double::isFinite)
                        .map(BsonDouble::new),
                Arbitraries.longs().map(value -> new BsonDecimal128(new Decimal128(BigDecimal.valueOf(value, 2)))));
    }

    private static BigDecimal toExactValue(BsonValue number) {
        if (number instanceof BsonDecimal128 decimal) {
            return decimal.getValue().bigDecimalValue();
        }
        return number.isDouble()
                ? new BigDecimal(number.asDouble().getValue())
                : BigDecimal.valueOf(number.asNumber().longValue());
    }
}
