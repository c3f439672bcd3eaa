package io.sentinelsync.rules.value;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Numeric conversion, formatting and arithmetic. Integer arithmetic is exact and does not wrap. */
public final class Numbers {
    private static final int MAX_INTEGER_DIGITS = 1000;
    private static final int MAX_INTEGER_BITS = 4096;
    private static final Pattern INTEGER_PREFIX = Pattern.compile("\\s*+([+-]?\\d++)");
    private static final Pattern REAL_PREFIX =
            Pattern.compile("\\s*+([+-]?(?:\\d++(?:\\.\\d*+)?|\\.\\d++)(?:[eE][+-]?\\d++)?)");

    private Numbers() {}

    /** Compares exactly, also between integers and reals. NaN is below every other number. */
    static int compare(Number left, Number right) {
        if (left instanceof Long && right instanceof Long) {
            return Long.compare(left.longValue(), right.longValue());
        }
        double leftReal = left.doubleValue();
        double rightReal = right.doubleValue();
        if (Double.isNaN(leftReal) || Double.isNaN(rightReal)) {
            return Boolean.compare(Double.isNaN(rightReal), Double.isNaN(leftReal));
        }
        if (leftReal != rightReal) {
            return leftReal < rightReal ? -1 : 1;
        }
        return Double.isInfinite(leftReal)
                ? 0
                : toBigInteger(toInteger(left)).compareTo(toBigInteger(toInteger(right)));
    }

    /** Returns an integer if {@code real} is integral, otherwise {@code real}. */
    public static Number narrowReal(double real) {
        if (Math.abs(real) >= 0x1p63 && Double.isFinite(real)) {
            return narrowInteger(new BigDecimal(real).toBigInteger());
        }
        long integer = (long) real;
        if ((double) integer == real) {
            return integer;
        }
        return real;
    }

    public static Number narrowInteger(BigInteger integer) {
        if (integer.bitLength() < Long.SIZE) {
            return integer.longValue();
        }
        if (integer.bitLength() > MAX_INTEGER_BITS) {
            throw new EvaluationException("an integer exceeds the limit of " + MAX_INTEGER_BITS + " bits");
        }
        return integer;
    }

    /** Rounds a real toward negative infinity, and parses the integer prefix of text. */
    public static Number toInteger(Object value) {
        if (value instanceof Double real) {
            if (!Double.isFinite(real)) {
                throw new EvaluationException(real + " cannot be converted to an integer");
            }
            return narrowReal(Math.floor(real));
        }
        if (value instanceof Number integer) {
            return integer;
        }
        Matcher prefix = INTEGER_PREFIX.matcher(SqlValues.toText(value));
        if (!prefix.lookingAt()) {
            return 0L;
        }
        if (prefix.group(1).length() > MAX_INTEGER_DIGITS) {
            throw new EvaluationException("an integer exceeds the limit of " + MAX_INTEGER_DIGITS + " digits");
        }
        return narrowInteger(new BigInteger(prefix.group(1)));
    }

    /** Parses the numeric prefix of text, as a real if it has a fraction or an exponent. */
    public static Number toNumeric(Object value) {
        if (value instanceof Number number) {
            return number;
        }
        Matcher prefix = REAL_PREFIX.matcher(SqlValues.toText(value));
        String digits = prefix.lookingAt() ? prefix.group(1) : "0";
        return INTEGER_PREFIX.matcher(digits).matches() ? toInteger(digits) : Double.valueOf(digits);
    }

    /** Applies {@code onIntegers} if both operands convert to integers, otherwise {@code onReals}. */
    public static Number applyArithmetic(
            Object left, Object right, BinaryOperator<BigInteger> onIntegers, DoubleBinaryOperator onReals) {
        Number leftNumber = toNumeric(left);
        Number rightNumber = toNumeric(right);
        if (leftNumber instanceof Double || rightNumber instanceof Double) {
            return onReals.applyAsDouble(leftNumber.doubleValue(), rightNumber.doubleValue());
        }
        return narrowInteger(onIntegers.apply(toBigInteger(leftNumber), toBigInteger(rightNumber)));
    }

    /** Like {@link #applyArithmetic}, but returns null if {@code divisor} is zero. */
    public static @Nullable Number applyDivision(
            Object dividend, Object divisor, BinaryOperator<BigInteger> onIntegers, DoubleBinaryOperator onReals) {
        return toNumeric(divisor).doubleValue() == 0 ? null : applyArithmetic(dividend, divisor, onIntegers, onReals);
    }

    /** Shifts within 64 bits. A negative {@code distance} reverses the direction. */
    public static Number shiftBits(Object value, Object distance, boolean isLeftShift) {
        BigInteger bits = toBigInteger(toInteger(value));
        double leftDistance = toInteger(distance).doubleValue() * (isLeftShift ? 1 : -1);
        if (Math.abs(leftDistance) >= Long.SIZE) {
            return leftDistance < 0 && bits.signum() < 0 ? -1L : 0L;
        }
        BigInteger shifted = bits.shiftLeft((int) leftDistance);
        boolean wraps = leftDistance > 0 || (leftDistance == 0 && isLeftShift);
        return wraps ? Long.valueOf(shifted.longValue()) : narrowInteger(shifted);
    }

    /** Formats as JavaScript does: the shortest digits that round-trip, with no exponent from 1e-6 up to 1e21. */
    public static String formatReal(double real) {
        if (real == 0) {
            return "0";
        }
        // Double.toString does not yield the shortest digits before Java 19.
        String text = NumberOutput.toString(real, true);
        if (text.indexOf('E') < 0) {
            return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
        }
        BigDecimal decimal = new BigDecimal(text).stripTrailingZeros();
        double magnitude = Math.abs(real);
        return magnitude >= 1e-6 && magnitude < 1e21
                ? decimal.toPlainString()
                : decimal.toString().replace('E', 'e');
    }

    private static BigInteger toBigInteger(Number integer) {
        return integer instanceof BigInteger large ? large : BigInteger.valueOf(integer.longValue());
    }
}
