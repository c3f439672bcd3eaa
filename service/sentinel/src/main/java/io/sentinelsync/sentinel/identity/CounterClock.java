package io.sentinelsync.sentinel.identity;

import io.sentinelsync.sentinel.ClockCounter;
import io.sentinelsync.sentinel.protocol.RepairPlanner;
import io.sentinelsync.source.SentinelStore;
import java.time.Instant;
import java.time.InstantSource;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the {@link ClockCounter} from the clocks of this node and of the source. A counter that follows a clock into the
 * future can never return, so counters follow the lower one. Both methods return 0 if neither clock is within the years
 * 2020 to 2087. Thread-safe.
 */
public final class CounterClock {
    private final InstantSource nodeClock;
    private final SentinelStore store;

    public CounterClock(InstantSource nodeClock, SentinelStore store) {
        this.nodeClock = nodeClock;
        this.store = store;
    }

    public long getLowerCounter() {
        return listCounters().min().orElse(0);
    }

    /** For a cluster that has no other bound on the counters that were issued. */
    long getHigherCounter() {
        return listCounters().max().orElse(0);
    }

    private LongStream listCounters() {
        Instant now = nodeClock.instant();
        return Stream.of(now, now.plus(store.getClockOffset()))
                .mapToLong(ClockCounter::fromInstant)
                .filter(counter -> counter > 0 && RepairPlanner.adoptValue(counter) == counter);
    }
}
