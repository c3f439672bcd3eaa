package io.sentinelsync.cluster.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.Slowness;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Decides whether this node is persistently slower than its peers, from the delays with which a timer runs. No I/O or clock.
 * Thread-safe. journal/cluster/slow-nodes.md has the measurements behind the limits.
 *
 * <p>A node is slow only if most of its samples are late while a majority of its peers has almost no late sample. So neither a
 * pause, which is one sample, nor load that delays every node makes a node slow.
 */
final class SlowNodeDetector {
    static final Duration MIN_HOLD = Duration.ofSeconds(30);
    static final Duration MAX_HOLD = Duration.ofMinutes(8);

    private static final int SAMPLE_COUNT = 32;

    /** The rank of the median in the sorted samples. */
    private static final int OWN_RANK = SAMPLE_COUNT / 2 - 1;

    /** Four samples are above this rank. With the median, the node that notices a common slowdown first would count as slow. */
    private static final int PEER_RANK = SAMPLE_COUNT - 5;

    private static final long MIN_SLOW_DELAY_NANOS = Duration.ofMillis(10).toNanos();
    private static final long COMPARISON_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long CURRENT_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long MIN_SAMPLE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    /** The default period of a CPU quota on Linux. */
    private static final long QUOTA_PERIOD_NANOS = Duration.ofMillis(100).toNanos();

    private record Finding(long delayNanos, long foundNanos, long holdNanos) {}

    @GuardedBy("this")
    private final long[] delaysNanos = new long[SAMPLE_COUNT];

    @GuardedBy("this")
    private long recordedCount;

    @GuardedBy("this")
    private long nextComparisonNanos;

    private volatile Optional<Finding> lastFinding = Optional.empty();

    SlowNodeDetector(long nowNanos) {
        nextComparisonNanos = nowNanos;
    }

    /** Spreads the samples evenly over a quota's period. A fixed interval could always end while the node is running. */
    static long drawSampleIntervalNanos(RandomGenerator random) {
        return MIN_SAMPLE_INTERVAL_NANOS + random.nextLong(QUOTA_PERIOD_NANOS);
    }

    /** Returns whether the caller must ask the peers for their delays, and pass those to {@link #recordPeerDelays}. */
    synchronized boolean recordDelay(long delayNanos, long nowNanos) {
        delaysNanos[(int) (recordedCount++ % SAMPLE_COUNT)] = delayNanos;
        if (selectDelayNanos(OWN_RANK) < MIN_SLOW_DELAY_NANOS || nowNanos - nextComparisonNanos < 0) {
            return false;
        }
        nextComparisonNanos = nowNanos + COMPARISON_INTERVAL_NANOS;
        return true;
    }

    /** Returns the delay with which a peer compares its own, or nothing if this node has too few samples. */
    synchronized OptionalLong findReportedDelayNanos() {
        return recordedCount < SAMPLE_COUNT ? OptionalLong.empty() : OptionalLong.of(selectDelayNanos(PEER_RANK));
    }

    /** {@code peerDelaysNanos} are the answers of {@code askedCount} peers. A peer without an answer does not count as faster. */
    synchronized void recordPeerDelays(List<Long> peerDelaysNanos, int askedCount, long nowNanos) {
        long delayNanos = selectDelayNanos(OWN_RANK);
        long fasterCount = peerDelaysNanos.stream()
                .filter(peerNanos -> peerNanos <= delayNanos / 2)
                .count();
        if (delayNanos >= MIN_SLOW_DELAY_NANOS && 2 * fasterCount > askedCount) {
            lastFinding = Optional.of(new Finding(delayNanos, nowNanos, computeHoldNanos(nowNanos)));
        }
    }

    /** Does not block. */
    Optional<Slowness> findSlowness(long nowNanos) {
        return lastFinding
                .filter(finding -> nowNanos - finding.foundNanos() < finding.holdNanos())
                .map(finding -> new Slowness(
                        Duration.ofNanos(finding.delayNanos()).toMillis(),
                        nowNanos - finding.foundNanos() < CURRENT_NANOS));
    }

    /** A node can be slow only while it leads, so the hold doubles each time that the node is slow again soon after a hold. */
    private long computeHoldNanos(long nowNanos) {
        Finding previous = lastFinding.orElse(null);
        if (previous == null || nowNanos - previous.foundNanos() > previous.holdNanos() + MAX_HOLD.toNanos()) {
            return MIN_HOLD.toNanos();
        }
        return nowNanos - previous.foundNanos() < previous.holdNanos()
                ? previous.holdNanos()
                : Math.min(2 * previous.holdNanos(), MAX_HOLD.toNanos());
    }

    @GuardedBy("this")
    private long selectDelayNanos(int rank) {
        long[] sorted = delaysNanos.clone();
        Arrays.sort(sorted);
        return sorted[rank];
    }
}
