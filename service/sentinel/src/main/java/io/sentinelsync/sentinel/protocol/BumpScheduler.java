package io.sentinelsync.sentinel.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Merges stamps into bumps: pending -> in flight -> written, or back to pending after a failure. One bump is in flight
 * at a time, and bumps start at least {@code minInterval} apart. Not thread-safe.
 */
public final class BumpScheduler {
    private final long minIntervalNanos;
    private final int maxStampsPerBump;
    private final long windowNanos;
    private final EvictingQueue<Long> recentStartsNanos;

    // Both map a stamp to its sequence number, in ascending order.
    private Map<Stamp, Long> pending = new LinkedHashMap<>();
    private Map<Stamp, Long> inFlight = new LinkedHashMap<>();
    private long lastSequence;
    private long maxRequestSequence = Long.MAX_VALUE;
    private Predicate<Stamp> needsRound = stamp -> false;
    private OptionalLong deferralEndNanos = OptionalLong.empty();
    private boolean hasLastBumpFailed;
    private OptionalLong lastStartNanos = OptionalLong.empty();

    public BumpScheduler(Duration minInterval, int maxStampsPerBump) {
        this(minInterval, maxStampsPerBump, 1, minInterval);
    }

    /** Also starts at most {@code maxBumpsPerWindow} bumps in any {@code window}. */
    public BumpScheduler(Duration minInterval, int maxStampsPerBump, int maxBumpsPerWindow, Duration window) {
        this.windowNanos = window.toNanos();
        this.recentStartsNanos = EvictingQueue.create(maxBumpsPerWindow);
        this.minIntervalNanos = minInterval.toNanos();
        this.maxStampsPerBump = maxStampsPerBump;
    }

    /** Returns a sequence number; {@code stamp} is written once {@link #completeBump} returns at least that number. */
    public long addStamp(Stamp stamp) {
        // The bump in flight can precede the requester's write in the change stream, so a stamp never joins it (I1).
        pending.putIfAbsent(stamp, ++lastSequence);
        return lastSequence;
    }

    public int getPendingCount() {
        return pending.size();
    }

    public long getLastSequence() {
        return lastSequence;
    }

    /** Keeps the stamps that need a round and have a higher sequence number out of all bumps, until the next call. */
    void holdRequestsAfter(long sequence) {
        maxRequestSequence = sequence;
    }

    /** Selects the stamps to which {@link #holdRequestsAfter} and {@link #hasRequestsAfter} apply. */
    void setRoundCondition(Predicate<Stamp> condition) {
        needsRound = condition;
    }

    /** Starts no bump before {@code endNanos}. An empty value ends the deferral. */
    void setDeferral(OptionalLong endNanos) {
        deferralEndNanos = endNanos;
    }

    boolean hasBumpInFlight() {
        return !inFlight.isEmpty();
    }

    long getMinIntervalNanos() {
        return minIntervalNanos;
    }

    boolean hasRequestsAfter(long sequence) {
        return sequence < lastSequence
                && pending.entrySet().stream().anyMatch(entry -> isRequestAfter(entry, sequence));
    }

    Iterable<Stamp.CheckpointRequest> listPendingRequests() {
        return Iterables.filter(pending.keySet(), Stamp.CheckpointRequest.class);
    }

    private boolean isHeld(Map.Entry<Stamp, Long> entry) {
        return isRequestAfter(entry, maxRequestSequence);
    }

    private boolean isRequestAfter(Map.Entry<Stamp, Long> entry, long sequence) {
        return entry.getValue() > sequence && needsRound.test(entry.getKey());
    }

    /** Returns the time until {@link #startBump} can succeed, or empty if it awaits a stamp or the bump in flight. */
    public OptionalLong getDelayNanos(long nowNanos) {
        if (!inFlight.isEmpty() || Iterables.all(pending.entrySet(), this::isHeld)) {
            return OptionalLong.empty();
        }
        long elapsedNanos = lastStartNanos.isPresent() ? nowNanos - lastStartNanos.getAsLong() : minIntervalNanos;
        long windowDelayNanos = recentStartsNanos.remainingCapacity() > 0
                ? 0
                : requireNonNull(recentStartsNanos.peek()) + windowNanos - nowNanos;
        long deferralNanos = deferralEndNanos.orElse(nowNanos) - nowNanos;
        return OptionalLong.of(Longs.max(0, minIntervalNanos - elapsedNanos, windowDelayNanos, deferralNanos));
    }

    /** Returns the stamps of the next bump, or an empty list if no bump is due. */
    public List<Stamp> startBump(long nowNanos) {
        if (getDelayNanos(nowNanos).orElse(Long.MAX_VALUE) > 0) {
            return List.of();
        }
        lastStartNanos = OptionalLong.of(nowNanos);
        recentStartsNanos.add(nowNanos);
        Iterator<Map.Entry<Stamp, Long>> entries = pending.entrySet().iterator();
        while (entries.hasNext() && inFlight.size() < maxStampsPerBump) {
            Map.Entry<Stamp, Long> entry = entries.next();
            if (!isHeld(entry)) {
                inFlight.put(entry.getKey(), entry.getValue());
                entries.remove();
            }
        }
        return List.copyOf(inFlight.keySet());
    }

    /** Records the source's acknowledgement. Returns the sequence number through which all stamps are written. */
    public long completeBump() {
        hasLastBumpFailed = false;
        inFlight.clear();
        return pending.isEmpty() ? lastSequence : pending.values().iterator().next() - 1;
    }

    /**
     * Returns the stamps in flight to the front of the queue. If the previous bump failed too and they do not fit into one
     * bump with the pending ones, it discards them instead and returns true. A source can apply every bump and acknowledge
     * none, so further retries would starve all later stamps.
     */
    public boolean failBump() {
        boolean isDiscarded = hasLastBumpFailed
                && Sets.union(pending.keySet(), inFlight.keySet()).size() > maxStampsPerBump;
        hasLastBumpFailed = true;
        if (isDiscarded) {
            inFlight.clear();
        }
        pending.forEach(inFlight::putIfAbsent);
        // A barrier in flight can have overtaken a held request.
        pending = new LinkedHashMap<>();
        inFlight.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .forEachOrdered(entry -> pending.put(entry.getKey(), entry.getValue()));
        inFlight = new LinkedHashMap<>();
        return isDiscarded;
    }
}
