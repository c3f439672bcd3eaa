package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.rpc.TcpSendState;

/**
 * Estimates when a slow client has read what the peer of its socket has acknowledged. A proxy acknowledges megabytes at
 * once, and then advertises a zero window until its client has read much of them.
 */
final class PeerBufferEstimator {
    private static final long MIN_BYTES_PER_SECOND = 16 * 1024;

    /** Bounds the time for which a client that has stopped reading counts as reading. */
    private static final long MAX_DRAIN_NANOS = SECONDS.toNanos(105);

    private long acknowledgedBytes;
    private long drainedAtNanos;

    /** Returns the time since the peer's buffer became empty at the latest. It is negative while the buffer can have data. */
    long estimateIdleNanos(TcpSendState state, long nowNanos) {
        if (!state.isPeerResponding() || state.acknowledgedBytes() == 0) {
            return state.idleNanos();
        }
        return -estimateDrainNanos(state, nowNanos);
    }

    /** Returns the time until the peer's buffer is empty at the latest. It is not positive once that time has passed. */
    long estimateDrainNanos(TcpSendState state, long nowNanos) {
        if (state.acknowledgedBytes() > acknowledgedBytes) {
            long sentAtNanos = nowNanos - state.idleNanos();
            long remainingNanos = acknowledgedBytes == 0 ? 0 : Math.max(0, drainedAtNanos - sentAtNanos);
            long addedNanos = SECONDS.toNanos((state.acknowledgedBytes() - acknowledgedBytes) / MIN_BYTES_PER_SECOND);
            drainedAtNanos = sentAtNanos + remainingNanos + Math.min(addedNanos, MAX_DRAIN_NANOS - remainingNanos);
            acknowledgedBytes = state.acknowledgedBytes();
        }
        return acknowledgedBytes == 0 ? 0 : drainedAtNanos - nowNanos;
    }
}
