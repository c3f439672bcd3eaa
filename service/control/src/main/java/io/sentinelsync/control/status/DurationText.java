package io.sentinelsync.control.status;

import java.time.Duration;

/** Formats durations for operators, with the dashboard's units. */
public final class DurationText {
    private DurationText() {}

    public static String formatMillis(long millis) {
        return millis < 10_000 ? millis + " ms" : formatSeconds(millis / 1000);
    }

    /** Rounds down to the largest unit of which the duration has at least two. */
    public static String formatSeconds(long seconds) {
        Duration duration = Duration.ofSeconds(seconds);
        if (duration.toDays() >= 2) {
            return duration.toDays() + " d";
        }
        if (duration.toHours() >= 2) {
            return duration.toHours() + " h";
        }
        return duration.toMinutes() >= 2 ? duration.toMinutes() + " min" : seconds + " s";
    }
}
