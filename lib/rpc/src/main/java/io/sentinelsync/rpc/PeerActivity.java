package io.sentinelsync.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/** When the last request or response of one peer arrived, on any of its connections. Thread-safe. */
final class PeerActivity {
    private static final long NONE = Long.MIN_VALUE;

    private final Map<TrafficClass, Long> progressAtNanosByClass = new ConcurrentHashMap<>();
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

    void recordTransferProgress(TrafficClass trafficClass) {
        progressAtNanosByClass.put(trafficClass, System.nanoTime());
    }

    boolean isTransferring(TrafficClass trafficClass, Duration maxSilence) {
        Long progressAtNanos = progressAtNanosByClass.get(trafficClass);
        return progressAtNanos != null && System.nanoTime() - progressAtNanos <= maxSilence.toNanos();
    }
}
