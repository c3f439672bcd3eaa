package io.sentinelsync.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Measures the source's share of a confirmation: the time from a barrier's request until this node's reader fetches it. No
 * spool, stream or gateway is on that path. It probes only while clients request checkpoints. Thread-safe; no I/O or clock.
 */
final class SourceLatencyProbe {
    /** The interval of the status's load samples. */
    private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

    /** Ends the wait for a lost barrier, and the use of a sample. This is the window in which the status judges confirmations. */
    private static final long MAX_AGE_NANOS = SECONDS.toNanos(32);

    private static final int MAX_SAMPLE_COUNT = 8;

    private record Sample(long endNanos, long latencyNanos) {}

    @GuardedBy("this")
    private final Queue<Sample> samples = EvictingQueue.create(MAX_SAMPLE_COUNT);

    @GuardedBy("this")
    private Stamp.@Nullable Barrier lastBarrier;

    @GuardedBy("this")
    private boolean isPending;

    @GuardedBy("this")
    private long requestedAtNanos;

    @GuardedBy("this")
    private long nextNonce;

    /** {@code firstNonce} is random, so that no other reader's barrier is taken for this one's. */
    SourceLatencyProbe(long firstNonce) {
        nextNonce = firstNonce;
    }

    /** Reports a bump that the reader has fetched, and returns the barrier that the caller must request now, if any. */
    synchronized Optional<Stamp.Barrier> observeBump(SentinelDocument bump, long nowNanos) {
        long elapsedNanos = nowNanos - requestedAtNanos;
        if (isPending && bump.barriers().contains(lastBarrier)) {
            isPending = false;
            samples.add(new Sample(nowNanos, elapsedNanos));
        }
        if (bump.requests().isEmpty()
                || (lastBarrier != null && elapsedNanos < (isPending ? MAX_AGE_NANOS : PROBE_INTERVAL_NANOS))) {
            return Optional.empty();
        }
        lastBarrier = new Stamp.Barrier(Stamp.READER_ID, nextNonce++);
        isPending = true;
        requestedAtNanos = nowNanos;
        return Optional.of(lastBarrier);
    }

    /**
     * Returns the second highest recent sample, so that one failover does not count, or the only one. Returns 0 once the probes
     * have stopped, because the status uses the lowest value of all nodes, and this node may no longer be a reader.
     */
    synchronized long computeLatencyNanos(long nowNanos) {
        if (samples.stream().allMatch(sample -> nowNanos - sample.endNanos() >= 2 * PROBE_INTERVAL_NANOS)) {
            return 0;
        }
        List<Long> highest = samples.stream()
                .filter(sample -> nowNanos - sample.endNanos() < MAX_AGE_NANOS)
                .map(Sample::latencyNanos)
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .toList();
        return highest.get(highest.size() - 1);
    }
}
