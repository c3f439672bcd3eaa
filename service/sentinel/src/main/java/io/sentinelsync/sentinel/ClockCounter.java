package io.sentinelsync.sentinel;

import java.time.Duration;
import java.time.Instant;

/**
 * Converts the time to a counter that no cluster's sentinel exceeds by more than two seconds' worth. It is the only
 * bound on issued checkpoint IDs that survives the loss of both the metadata and the sentinel, so a takeover starts
 * from it. See journal/cluster/cluster-identity.md.
 */
public final class ClockCounter {
    /** A hundred times the default bump rate. A takeover can adopt the resulting counters until the year 2088. */
    public static final long COUNTERS_PER_SECOND = 1L << 15;

    private static final Instant ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

    private ClockCounter() {}

    /** Returns a negative value before the year 2020. */
    public static long fromInstant(Instant time) {
        return Duration.between(ORIGIN, time).toSeconds() * COUNTERS_PER_SECOND;
    }
}
