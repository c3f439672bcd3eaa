package io.sentinelsync.simulator.query;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.bson.BsonBoolean;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNumber;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** Comparison and arithmetic of BSON values. */
public final class Values {
    private Values() {}

    /** Compares in the order of {@code _id}, which spans all types. */
    public static int compareValues(BsonValue left, BsonValue right) {
        if (isInteger(left) && isInteger(right)) {
            return Long.compare(left.asNumber().longValue(), right.asNumber().longValue());
        }
        if (left.isString() && right.isString()) {
            return Bytes.fromUtf8(left.asString().getValue())
                    .compareTo(Bytes.fromUtf8(right.asString().getValue()));
        }
        return DocumentKey.fromBsonValue(left).compareTo(DocumentKey.fromBsonValue(right));
    }

    /** Returns whether a range operator can match: it compares only within one type, and NaN only with NaN. */
    static boolean areComparable(BsonValue value, BsonValue bound) {
        if (bound.getBsonType() == BsonType.MIN_KEY || bound.getBsonType() == BsonType.MAX_KEY) {
            return true;
        }
        if (value instanceof BsonNumber left && bound instanceof BsonNumber right) {
            return Double.isNaN(left.doubleValue()) == Double.isNaN(right.doubleValue());
        }
        return value.getBsonType() == bound.getBsonType() || (isText(value) && isText(bound));
    }

    private static boolean isText(BsonValue value) {
        return value.isString() || value.isSymbol();
    }

    /** Returns the Boolean option {@code name}, which is false if absent. */
    public static boolean readFlag(BsonDocument options, String name) {
        return isTruthy(options.get(name));
    }

    static boolean isTruthy(@Nullable BsonValue value) {
        if (value instanceof BsonNumber number) {
            return number.doubleValue() != 0;
        }
        return value != null && !value.isNull() && !value.equals(BsonBoolean.FALSE);
    }

    /** Returns whether {@code value} is a document whose first field names an operator. */
    static boolean isOperatorDocument(BsonValue value) {
        return value instanceof BsonDocument document
                && !document.isEmpty()
                && document.getFirstKey().startsWith("$");
    }

    /** Returns an int32 if {@code value} fits, otherwise an int64. */
    public static BsonValue createInteger(long value) {
        return value == (int) value ? new BsonInt32((int) value) : new BsonInt64(value);
    }

    static BsonValue addNumbers(BsonValue left, BsonValue right) {
        return combineNumbers(left, right, Math::addExact, Double::sum, BigDecimal::add);
    }

    static BsonValue multiplyNumbers(BsonValue left, BsonValue right) {
        return combineNumbers(
                left, right, Math::multiplyExact, (first, second) -> first * second, BigDecimal::multiply);
    }

    private static BsonValue combineNumbers(
            BsonValue leftValue,
            BsonValue rightValue,
            LongBinaryOperator onIntegers,
            DoubleBinaryOperator onDoubles,
            BinaryOperator<BigDecimal> onDecimals) {
        if (!(leftValue instanceof BsonNumber left && rightValue instanceof BsonNumber right)) {
            throw ServerCode.TYPE_MISMATCH.createError(
                    "Arithmetic needs numbers, found %s and %s.", leftValue.getBsonType(), rightValue.getBsonType());
        }
        try {
            if (left.isDecimal128() || right.isDecimal128()) {
                BigDecimal result = onDecimals.apply(
                        left.decimal128Value().bigDecimalValue(),
                        right.decimal128Value().bigDecimalValue());
                return new BsonDecimal128(new Decimal128(result.round(MathContext.DECIMAL128)));
            }
            if (left.isDouble() || right.isDouble()) {
                return new BsonDouble(onDoubles.applyAsDouble(left.doubleValue(), right.doubleValue()));
            }
            long result = onIntegers.applyAsLong(left.longValue(), right.longValue());
            return left.isInt32() && right.isInt32() ? createInteger(result) : new BsonInt64(result);
        } catch (ArithmeticException e) {
            throw ServerCode.BAD_VALUE.createError("Arithmetic on %s and %s failed: %s", left, right, e);
        }
    }

    private static boolean isInteger(BsonValue value) {
        return value.isInt32() || value.isInt64();
    }
}
