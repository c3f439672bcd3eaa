package io.sentinelsync.rules.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDecimal128;
import org.bson.BsonNumber;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/** Inverts the conversion of BSON values to SQL values, for a query that must find every value equal to a literal. */
final class EqualValues {
    private static final Pattern UUID_TEXT = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern DECIMAL_TEXT = Pattern.compile("-?[0-9]+([.][0-9]+)?(E[+-][0-9]+)?");

    /** The text of a JSON value, a date, a decimal that is not finite, or a string with invalid UTF-8. */
    private static final Pattern IRREVERSIBLE_TEXT =
            Pattern.compile("[\\[{].*|[+-]?[0-9]+-[0-9]{2}-.*Z|-?(NaN|Infinity)|.*\\x{FFFD}.*", Pattern.DOTALL);

    private EqualValues() {}

    /**
     * Returns values such that the source matches one of them with every value that the rules treat as equal to {@code
     * literal}, which is a string or a finite number. Returns null if they cannot be listed.
     */
    static @Nullable List<BsonValue> listValues(BsonValue literal) {
        return literal instanceof BsonString text ? listTextValues(text) : listNumberValues(literal.asNumber());
    }

    private static @Nullable List<BsonValue> listNumberValues(BsonNumber literal) {
        double number = literal.doubleValue();
        if (number >= 0x1p63) {
            return null;
        }
        List<BsonValue> values = new ArrayList<>(List.of(literal));
        if (number == 0 || number == 1) {
            values.add(BsonBoolean.valueOf(number == 1));
        }
        if (number >= 0 && number == Math.rint(number)) {
            values.add(new BsonTimestamp(literal.longValue()));
        }
        return values;
    }

    private static @Nullable List<BsonValue> listTextValues(BsonString literal) {
        String text = literal.getValue();
        if (IRREVERSIBLE_TEXT.matcher(text).matches()) {
            return null;
        }
        List<BsonValue> values = new ArrayList<>(List.of(literal));
        if (ObjectId.isValid(text)) {
            values.add(new BsonObjectId(new ObjectId(text)));
        }
        if (UUID_TEXT.matcher(text).matches()) {
            values.add(new BsonBinary(UUID.fromString(text)));
        }
        if (DECIMAL_TEXT.matcher(text).matches()) {
            try {
                values.add(new BsonDecimal128(Decimal128.parse(text)));
            } catch (NumberFormatException e) {
                // The number exceeds the precision or the range of Decimal128, so no decimal has this text.
            }
        }
        return values;
    }
}
