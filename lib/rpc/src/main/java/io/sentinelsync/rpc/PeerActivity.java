package io.sentinelsync.rpc;

import java.util.OptionalLong;

/** When the last request or response of one peer arrived, on any of its connections. Thread-safe. */
final class PeerActivity {
    private static final long NONE = Long.MIN_VALUE;

    private volatile long receivedAtNanos = NONE;

    void recordMessage() {
        receivedAtNanos = System.nanoTime();
    }

    /** A closed connection suggests that the peer has exited, so its earlier messages no longer count. */
    void recordClose() {
        receivedAtNanos = NONE;
    }

    OptionalLong findReceivedAtNanos() {
        long nanos = receivedAtNanos;
        return nanos == NONE ? OptionalLong.empty() : OptionalLong.of(nanos);
    }
}
