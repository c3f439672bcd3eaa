package io.sentinelsync.rules.plan;

import static io.sentinelsync.rules.value.Numbers.applyArithmetic;
import static io.sentinelsync.rules.value.Numbers.applyDivision;
import static io.sentinelsync.rules.value.Numbers.toInteger;
import static io.sentinelsync.rules.value.SqlValues.fromBoolean;
import static io.sentinelsync.rules.value.SqlValues.toText;

import io.sentinelsync.rules.value.DateFunctions;
import io.sentinelsync.rules.value.JsonFunctions;
import io.sentinelsync.rules.value.Numbers;
import io.sentinelsync.rules.value.SqlValues;
import io.sentinelsync.rules.value.TextFunctions;
import java.math.BigInteger;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The operators and functions of the internal form. The compiler maps differences between dialects onto them. */
public enum Operator {
    AND("AND"),
    OR("OR"),
    /** Arguments are pairs of a condition and a result, followed by the default result. */
    CASE,
    /** Marks a condition on the rows of a subquery or array. Planning removes it. */
    EXISTS,
    NOT,
    IS("IS"),
    EQUAL("="),
    NOT_EQUAL("!="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    BETWEEN,
    /** Compares the first argument with each of the others. */
    IN_LIST,
    IN_JSON("IN"),
    OVERLAP("&&"),
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    REMAINDER("%"),
    BIT_AND("&"),
    BIT_OR("|"),
    SHIFT_LEFT("<<"),
    SHIFT_RIGHT(">>"),
    CONCATENATE("||"),
    CAST_TEXT,
    CAST_INTEGER,
    CAST_REAL,
    CAST_NUMERIC,
    CAST_BLOB,
    EXTRACT_JSON("->"),
    EXTRACT_VALUE("->>"),
    LEGACY_EXTRACT_JSON,
    LEGACY_EXTRACT_VALUE,
    ABSOLUTE_PATH,
    ARRAY_OR_NULL,
    UPPER,
    LOWER,
    LENGTH,
    SUBSTRING,
    INSTR,
    HEX,
    BASE64,
    UUID_BLOB,
    TYPEOF,
    IFNULL,
    JSON_ARRAY_LENGTH,
    JSON_VALID,
    JSON_KEYS,
    UNIXEPOCH,
    DATETIME;

    private final @Nullable String infixSymbol;

    Operator() {
        this(null);
    }

    Operator(@Nullable String infixSymbol) {
        this.infixSymbol = infixSymbol;
    }

    public @Nullable String getInfixSymbol() {
        return infixSymbol;
    }

    /** Returns whether any NULL argument makes the result NULL. */
    public boolean propagatesNull() {
        return switch (this) {
            case AND, OR, CASE, NOT, IS, IN_LIST, HEX, BASE64, TYPEOF, IFNULL, JSON_VALID, UNIXEPOCH, DATETIME -> false;
            default -> true;
        };
    }

    public boolean isComparison() {
        return compareTo(EQUAL) >= 0 && compareTo(GREATER_OR_EQUAL) <= 0;
    }

    /** Returns whether this comparison holds for operands whose {@link SqlValues#compare} result is {@code order}. */
    public boolean acceptsOrder(int order) {
        if (order == 0) {
            return this == EQUAL || this == LESS_OR_EQUAL || this == GREATER_OR_EQUAL;
        }
        return this == NOT_EQUAL
                || (order < 0 ? this == LESS || this == LESS_OR_EQUAL : this == GREATER || this == GREATER_OR_EQUAL);
    }

    /** Computes the result from SQL values. The caller handles NULL arguments if {@link #propagatesNull} holds. */
    public @Nullable Object computeResult(Object[] arguments) {
        Object first = arguments[0];
        Object last = arguments[arguments.length - 1];
        return switch (this) {
            case AND, OR, CASE, EXISTS, IN_LIST, EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                throw new IllegalStateException("operator=" + this + " is not evaluated from an argument array");
            case NOT -> fromBoolean(!SqlValues.isTrue(first));
            case IS -> fromBoolean(first == null ? last == null : last != null && SqlValues.compare(first, last) == 0);
            case BETWEEN ->
                fromBoolean(SqlValues.compare(first, arguments[1]) >= 0 && SqlValues.compare(first, last) <= 0);

            case IN_JSON -> fromBoolean(JsonFunctions.containsValue(last, first));
            case OVERLAP -> fromBoolean(JsonFunctions.haveCommonValue(first, last));
            case ADD -> applyArithmetic(first, last, BigInteger::add, Double::sum);
            case SUBTRACT -> applyArithmetic(first, last, BigInteger::subtract, (left, right) -> left - right);
            case MULTIPLY -> applyArithmetic(first, last, BigInteger::multiply, (left, right) -> left * right);
            case DIVIDE -> applyDivision(first, last, BigInteger::divide, (left, right) -> left / right);
            case REMAINDER -> applyDivision(first, last, BigInteger::remainder, (left, right) -> left % right);
            case BIT_AND -> toInteger(first).longValue() & toInteger(last).longValue();
            case BIT_OR -> toInteger(first).longValue() | toInteger(last).longValue();
            case SHIFT_LEFT, SHIFT_RIGHT -> Numbers.shiftBits(first, last, this == SHIFT_LEFT);
            case CONCATENATE -> TextFunctions.concatenateText(first, last);
            case CAST_TEXT -> toText(first);
            case CAST_INTEGER -> toInteger(first);
            case CAST_REAL -> Numbers.toNumeric(first).doubleValue();
            case CAST_NUMERIC -> Numbers.toNumeric(first);
            case CAST_BLOB -> SqlValues.toBlob(first);
            case EXTRACT_JSON, LEGACY_EXTRACT_JSON -> JsonFunctions.extractJson(first, last, this == EXTRACT_JSON);
            case EXTRACT_VALUE, LEGACY_EXTRACT_VALUE -> JsonFunctions.extractValue(first, last, this == EXTRACT_VALUE);
            case ABSOLUTE_PATH -> JsonFunctions.checkAbsolutePath(first);
            case ARRAY_OR_NULL ->
                first instanceof String text && text.stripLeading().startsWith("[") ? first : null;
            case UPPER -> toText(first).toUpperCase(Locale.ROOT);
            case LOWER -> toText(first).toLowerCase(Locale.ROOT);
            case LENGTH -> TextFunctions.getLength(first);
            case SUBSTRING -> TextFunctions.extractSubstring(first, arguments[1], arguments.length > 2 ? last : null);
            case INSTR -> TextFunctions.findPosition(first, last);
            case HEX -> TextFunctions.encodeHex(first);
            case BASE64 -> TextFunctions.encodeBase64(first);
            case UUID_BLOB -> TextFunctions.parseUuid(first);
            case TYPEOF -> SqlValues.getTypeName(first);
            case IFNULL -> first == null ? last : first;
            case JSON_ARRAY_LENGTH -> JsonFunctions.getArrayLength(first);
            case JSON_VALID ->
                fromBoolean(first != null && !JsonFunctions.tryParseJson(first).isMissingNode());
            case JSON_KEYS -> JsonFunctions.listKeys(first);
            case UNIXEPOCH -> DateFunctions.toUnixEpoch(arguments);
            case DATETIME -> DateFunctions.toDateTime(arguments);
        };
    }
}
