package io.sentinelsync.rules.value;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The SQL functions {@code unixepoch} and {@code datetime}. Arguments are a time value and up to two modifiers. */
public final class DateFunctions {
    private static final double JULIAN_DAY_AT_EPOCH = 2440587.5;
    private static final double MAX_EPOCH_MILLIS = 8.64e15;
    private static final Pattern JULIAN_DAY = Pattern.compile("\\d++(\\.\\d*+)?");
    private static final Pattern ISO_TIMESTAMP = Pattern.compile(
            "((?:\\d{4}|[+-]\\d{6})-\\d\\d-\\d\\d)(?:[T ](\\d\\d:[\\d:.]{2,15}))?(Z|[+-]\\d\\d:\\d\\d)?");

    private record TimeValue(long epochMillis, boolean hasSubseconds) {}

    private DateFunctions() {}

    public static @Nullable Object toUnixEpoch(Object[] arguments) {
        TimeValue time = parseArguments(arguments);
        if (time == null) {
            return null;
        }
        if (time.hasSubseconds()) {
            return time.epochMillis() / 1000.0;
        }
        return Math.floorDiv(time.epochMillis(), 1000);
    }

    public static @Nullable String toDateTime(Object[] arguments) {
        TimeValue time = parseArguments(arguments);
        if (time == null) {
            return null;
        }
        String text = new TimestampFormat(' ', time.hasSubseconds()).formatMillis(time.epochMillis());
        String withoutZone = text.substring(0, text.length() - 1);
        return text.startsWith("-") ? withoutZone.replaceFirst("^-0+", "-") : withoutZone;
    }

    private static @Nullable TimeValue parseArguments(Object[] arguments) {
        boolean isUnixEpoch = arguments.length > 1 && "unixepoch".equals(arguments[1]);
        int precisionIndex = isUnixEpoch ? 2 : 1;
        Object precision = precisionIndex < arguments.length ? arguments[precisionIndex] : null;
        if (precision != null && !precision.equals("subsec") && !precision.equals("subsecond")) {
            return null;
        }
        double millis = Double.NaN;
        if (arguments[0] instanceof Number number) {
            millis = isUnixEpoch ? number.doubleValue() * 1000 : convertJulianDay(number.doubleValue());
        } else if (arguments[0] instanceof String text) {
            millis =
                    JULIAN_DAY.matcher(text).matches() ? convertJulianDay(Double.parseDouble(text)) : parseMillis(text);
        }
        return Math.abs(millis) <= MAX_EPOCH_MILLIS ? new TimeValue((long) millis, precision != null) : null;
    }

    private static double convertJulianDay(double julianDay) {
        return (julianDay - JULIAN_DAY_AT_EPOCH) * 24 * 60 * 60 * 1000;
    }

    /** Returns NaN if {@code text} is not a valid ISO 8601 timestamp. */
    private static double parseMillis(String text) {
        Matcher parts = ISO_TIMESTAMP.matcher(text);
        if (!parts.matches()) {
            return Double.NaN;
        }
        try {
            LocalTime time = parts.group(2) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(2));
            ZoneOffset zone = parts.group(3) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(3));
            return (double)
                    LocalDate.parse(parts.group(1)).atTime(time).toInstant(zone).toEpochMilli();
        } catch (DateTimeException e) {
            return Double.NaN;
        }
    }
}
