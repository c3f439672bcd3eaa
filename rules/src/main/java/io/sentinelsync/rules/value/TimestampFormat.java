package io.sentinelsync.rules.value;

import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** The text form of a UTC time. {@code separator} stands between the date and the time of day. */
public record TimestampFormat(char separator, boolean hasMilliseconds) {
    public String formatMillis(long epochMillis) {
        var time = LocalDateTime.ofEpochSecond(Math.floorDiv(epochMillis, 1000), 0, ZoneOffset.UTC);
        var text = new StringBuilder(27);
        int year = time.getYear();
        if (year >= 0 && year <= 9999) {
            appendPadded(text, year, 1000);
        } else {
            appendPadded(text.append(year < 0 ? '-' : '+'), Math.abs(year), 100_000);
        }
        appendPadded(text.append('-'), time.getMonthValue(), 10);
        appendPadded(text.append('-'), time.getDayOfMonth(), 10);
        appendPadded(text.append(separator), time.getHour(), 10);
        appendPadded(text.append(':'), time.getMinute(), 10);
        appendPadded(text.append(':'), time.getSecond(), 10);
        if (hasMilliseconds) {
            appendPadded(text.append('.'), Math.floorMod(epochMillis, 1000), 100);
        }
        return text.append('Z').toString();
    }

    private static void appendPadded(StringBuilder text, int value, int lowestUnpaddedValue) {
        for (int bound = lowestUnpaddedValue; bound > 1 && value < bound; bound /= 10) {
            text.append('0');
        }
        text.append(value);
    }
}
