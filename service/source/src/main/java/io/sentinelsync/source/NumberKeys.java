package io.sentinelsync.source;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.math.BigDecimal;
import org.bson.BsonDecimal128;
import org.bson.BsonDouble;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/**
 * Encodes the four BSON number types by exact value, in numeric order: a class byte and, for a finite number other than
 * zero, its decimal exponent, its significant digits in pairs and a terminator, all inverted if it is negative.
 */
final class NumberKeys {
    private static final int NAN = 1;
    private static final int NEGATIVE_INFINITY = 2;
    private static final int NEGATIVE = 3;
    private static final int ZERO = 4;
    private static final int POSITIVE = 5;
    private static final int POSITIVE_INFINITY = 6;
    private static final int EXPONENT_BIAS = 0x8000;
    private static final int MAX_LONG_DIGITS = 19;

    private NumberKeys() {}

    static void writeDouble(double value, BinaryWriter writer) {
        if (Double.isNaN(value)) {
            writer.writeByte(NAN);
        } else if (Double.isInfinite(value)) {
            writer.writeByte(value < 0 ? NEGATIVE_INFINITY : POSITIVE_INFINITY);
        } else {
            writeFinite(new BigDecimal(value), writer);
        }
    }

    static void writeDecimal(Decimal128 value, BinaryWriter writer) {
        if (value.isNaN() || value.isInfinite()) {
            writeDouble(value.doubleValue(), writer);
        } else {
            // Decimal128.bigDecimalValue rejects negative zero.
            writeFinite(new BigDecimal(value.toString()), writer);
        }
    }

    static void writeFinite(BigDecimal value, BinaryWriter writer) {
        if (value.signum() == 0) {
            writer.writeByte(ZERO);
            return;
        }
        int mask = value.signum() < 0 ? 0xFF : 0;
        BigDecimal magnitude = value.abs().stripTrailingZeros();
        String digits = magnitude.scaleByPowerOfTen(magnitude.scale()).toPlainString();
        int exponent = digits.length() - magnitude.scale() + EXPONENT_BIAS;
        writer.writeByte(mask == 0 ? POSITIVE : NEGATIVE)
                .writeByte((exponent >> 8) ^ mask)
                .writeByte(exponent ^ mask);
        for (int index = 0; index < digits.length(); index += 2) {
            int lowDigit = index + 1 < digits.length() ? digits.charAt(index + 1) - '0' : 0;
            writer.writeByte((1 + 10 * (digits.charAt(index) - '0') + lowDigit) ^ mask);
        }
        writer.writeByte(mask);
    }

    static BsonValue readNumber(BinaryReader reader) {
        int numberClass = reader.readByte();
        return switch (numberClass) {
            case NAN -> new BsonDouble(Double.NaN);
            case NEGATIVE_INFINITY -> new BsonDouble(Double.NEGATIVE_INFINITY);
            case NEGATIVE -> toExactValue(readMagnitude(reader, 0xFF).negate());
            case ZERO -> new BsonInt64(0);
            case POSITIVE -> toExactValue(readMagnitude(reader, 0));
            case POSITIVE_INFINITY -> new BsonDouble(Double.POSITIVE_INFINITY);
            default ->
                throw new ServiceException(
                        CoreError.MALFORMED_DATA,
                        "A document key has the unknown numberClass=%d.".formatted(numberClass));
        };
    }

    private static BigDecimal readMagnitude(BinaryReader reader, int mask) {
        int exponent = (((reader.readByte() ^ mask) << 8) | (reader.readByte() ^ mask)) - EXPONENT_BIAS;
        var digits = new StringBuilder("0.");
        for (int pair = reader.readByte() ^ mask; pair != 0; pair = reader.readByte() ^ mask) {
            digits.append((pair - 1) / 10).append((pair - 1) % 10);
        }
        return new BigDecimal(digits.toString()).scaleByPowerOfTen(exponent).stripTrailingZeros();
    }

    private static BsonValue toExactValue(BigDecimal value) {
        if (value.scale() <= 0
                && value.precision() - value.scale() <= MAX_LONG_DIGITS
                && value.toBigInteger().bitLength() < Long.SIZE) {
            return new BsonInt64(value.longValueExact());
        }
        double approximation = Double.parseDouble(value.toString());
        if (Double.isFinite(approximation) && new BigDecimal(approximation).compareTo(value) == 0) {
            return new BsonDouble(approximation);
        }
        return new BsonDecimal128(new Decimal128(value));
    }
}
