package io.sentinelsync.rules.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.LocalDate;

/** The text form of a UTC time. {@code separator} stands between the date and the time of day. */
public record TimestampFormat(char separator, boolean hasMilliseconds) {
    private static final int MILLIS_PER_DAY = 86_400_000;
    private static final int MAX_LENGTH = 32;

    public String formatMillis(long epochMillis) {
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochMillis, MILLIS_PER_DAY));
        int millisOfDay = Math.floorMod(epochMillis, MILLIS_PER_DAY);
        int year = date.getYear();
        boolean hasSign = year < 0 || year > 9999;
        int yearDigitCount =
                hasSign ? Math.max(6, Integer.toString(Math.abs(year)).length()) : 4;
        var text = new byte[MAX_LENGTH];
        int end = writeField(text, 0, year < 0 ? '-' : '+', Math.abs(year), yearDigitCount);
        end = writeField(text, end, '-', date.getMonthValue(), 2);
        end = writeField(text, end, '-', date.getDayOfMonth(), 2);
        end = writeField(text, end, separator, millisOfDay / 3_600_000, 2);
        end = writeField(text, end, ':', millisOfDay / 60_000 % 60, 2);
        end = writeField(text, end, ':', millisOfDay / 1000 % 60, 2);
        if (hasMilliseconds) {
            end = writeField(text, end, '.', millisOfDay % 1000, 3);
        }
        text[end++] = 'Z';
        int start = hasSign ? 0 : 1;
        return new String(text, start, end - start, ISO_8859_1);
    }

    /** Writes {@code delimiter} and the zero-padded {@code value}, and returns the offset after them. */
    private static int writeField(byte[] text, int offset, char delimiter, int value, int digitCount) {
        text[offset] = (byte) delimiter;
        int remainder = value;
        for (int i = digitCount; i > 0; i--) {
            text[offset + i] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
        return offset + 1 + digitCount;
    }
}
