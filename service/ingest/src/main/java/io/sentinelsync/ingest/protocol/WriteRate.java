package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates the rate at which the source's writes fill a spool, from one sample a second. A spool also writes old events, and does
 * so far faster: after a start or a pause, when it becomes a reader, and when it copies from another peer. So a sample has only
 * the segments that had reached {@link #getMinCounter}. No I/O or clock. One thread adds samples.
 */
final class WriteRate {
    /** The weight of the latest second. */
    private static final double SAMPLE_WEIGHT = 0.1;

    /** After an interruption, the spool needs this many samples to learn how far the source and its peers have advanced. */
    private static final int IGNORED_SAMPLE_COUNT = 2;

    private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(3);

    private volatile double bytesPerSecond;
    private long sampledAtNanos;
    private int remainingIgnoredCount = IGNORED_SAMPLE_COUNT;
    private long headAfterInterruption;
    private long lastPeerCounter;
    private long minCounter;

    WriteRate(long nowNanos) {
        sampledAtNanos = nowNanos;
    }

    /** Returns 0 until the spool has written a recent event. */
    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** The events before this counter are old, because a peer had them two samples ago, or the source before an interruption ended. */
    long getMinCounter() {
        return minCounter;
    }

    /**
     * Adds the bytes that were written since the last sample.
     *
     * @param peerCounter the highest counter of a peer that answers, or 0
     * @param sourceCounter the source's counter, or 0 if it is unknown
     */
    void addSample(long recentBytes, long peerCounter, long sourceCounter, long nowNanos) {
        long intervalNanos = nowNanos - sampledAtNanos;
        if (intervalNanos > MAX_INTERVAL_NANOS || (lastPeerCounter == 0 && peerCounter > 0)) {
            remainingIgnoredCount = IGNORED_SAMPLE_COUNT;
        }
        long head = Math.max(peerCounter, sourceCounter);
        if (remainingIgnoredCount > 0) {
            remainingIgnoredCount--;
            headAfterInterruption = head;
        } else {
            double rate = recentBytes * 1e9 / intervalNanos;
            double previous = bytesPerSecond;
            bytesPerSecond = previous == 0 ? rate : previous + SAMPLE_WEIGHT * (rate - previous);
        }
        // A restore of the source lowers its counter.
        headAfterInterruption = head > 0 ? Math.min(headAfterInterruption, head) : headAfterInterruption;
        minCounter = Math.max(headAfterInterruption, lastPeerCounter);
        lastPeerCounter = peerCounter;
        sampledAtNanos = nowNanos;
    }
}
