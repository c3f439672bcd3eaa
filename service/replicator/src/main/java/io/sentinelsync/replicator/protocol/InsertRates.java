package io.sentinelsync.replicator.protocol;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.sentinelsync.source.GrowthMeter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Measures how fast the application inserts into each collection, whether or not the rules select the documents.
 *
 * <p>Some sources report no drop, so the latest insert events can already belong to a reload. An insert is therefore
 * <i>confirmed</i> only if the stream applied it before it requested a poll which then showed the collection's recorded identity.
 */
final class InsertRates {
    /** Every rate counts as at least this, so that a few inserts into an idle collection are no load. */
    static final long MIN_PER_SECOND = 2;

    private static final class Counter {
        final GrowthMeter confirmedGrowth = new GrowthMeter();
        long count;
        long countAtRequest;
        long confirmedCount;
        long usualPerSecond = MIN_PER_SECOND;

        /** Whether this leader has seen every insert since the last confirmed one. */
        boolean isComplete;
    }

    private final Map<String, Counter> counters = new HashMap<>();
    private long requestNanos;

    InsertRates(Map<String, Long> loggedRates) {
        loggedRates.forEach((collection, perSecond) -> getCounter(collection).usualPerSecond = perSecond);
    }

    void observeInsert(String collection) {
        getCounter(collection).count++;
    }

    void observePollRequest(long nowNanos) {
        requestNanos = nowNanos;
        counters.values().forEach(counter -> counter.countAtRequest = counter.count);
    }

    /**
     * Reports that the last requested poll showed the recorded identities of {@code unchanged}. The rates of {@code unscanned}
     * stay as they are, and those of all other collections are discarded. Returns whether a rate has changed.
     */
    boolean confirmInserts(Set<String> unchanged, Set<String> unscanned) {
        counters.keySet().removeIf(collection -> !unchanged.contains(collection) && !unscanned.contains(collection));
        unscanned.forEach(collection -> getCounter(collection).confirmedGrowth.clearSamples());
        boolean hasChanged = false;
        for (String collection : unchanged) {
            Counter counter = getCounter(collection);
            counter.isComplete = true;
            counter.confirmedCount = counter.countAtRequest;
            counter.confirmedGrowth.addSample(counter.confirmedCount, requestNanos, requestNanos);
            long measured = Math.max(MIN_PER_SECOND, (long) counter.confirmedGrowth.getGainPerSecond());
            // A short interval can fall between two bursts. Small changes are ignored, because each change is logged.
            if (2 * measured > 3 * counter.usualPerSecond
                    || (counter.confirmedGrowth.hasFullWindow() && 3 * measured < 2 * counter.usualPerSecond)) {
                counter.usualPerSecond = measured;
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** Reports that the stream has lost its position, and so misses events. */
    void observeGap() {
        for (Counter counter : counters.values()) {
            counter.isComplete = false;
            counter.confirmedGrowth.clearSamples();
        }
    }

    long getUsualPerSecond(String collection) {
        return getCounter(collection).usualPerSecond;
    }

    /** Returns the number of inserts that can have followed a drop of {@code collection}. */
    long getUnconfirmedCount(String collection) {
        Counter counter = getCounter(collection);
        return counter.count - counter.confirmedCount;
    }

    /** Returns whether {@link #getUnconfirmedCount} includes every insert since a drop. */
    boolean isCountComplete(String collection) {
        return getCounter(collection).isComplete;
    }

    /** Returns the rates above the minimum, by collection. */
    Map<String, Long> listRates() {
        return ImmutableSortedMap.copyOf(Maps.filterValues(
                Maps.transformValues(counters, counter -> counter.usualPerSecond), rate -> rate > MIN_PER_SECOND));
    }

    private Counter getCounter(String collection) {
        return counters.computeIfAbsent(collection, unused -> new Counter());
    }
}
