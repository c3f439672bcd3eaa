package io.sentinelsync.gateway.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.gateway.ClientObservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last observations of the clients that have disconnected, one for each device. A user's further devices can fill only half of the limit,
 * so that no user's reconnects displace the others. Thread-safe.
 */
final class ClosedClients {
    private static final int OVERHEAD_BYTES = 400;

    private final long maxBytes;

    @GuardedBy("this")
    private Map<String, Map<String, ClientObservation>> devicesByUser = new HashMap<>();

    @GuardedBy("this")
    private long byteCount;

    ClosedClients(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns false if {@code closed} exceeds the limit, and is dropped. */
    synchronized boolean addObservation(ClientObservation closed) {
        Map<String, ClientObservation> devices = devicesByUser.getOrDefault(closed.userId(), Map.of());
        ClientObservation previous = devices.get(closed.clientId());
        long addedBytes = estimateBytes(closed) - (previous == null ? 0 : estimateBytes(previous));
        boolean isFurtherDevice = previous == null && !devices.isEmpty();
        if (byteCount + addedBytes > (isFurtherDevice ? maxBytes / 2 : maxBytes)) {
            return false;
        }
        byteCount += addedBytes;
        devicesByUser
                .computeIfAbsent(closed.userId(), unused -> new HashMap<>(2))
                .put(closed.clientId(), previous == null ? closed : mergeObservations(previous, closed));
        return true;
    }

    List<ClientObservation> takeObservations() {
        Map<String, Map<String, ClientObservation>> taken;
        synchronized (this) {
            taken = devicesByUser;
            devicesByUser = new HashMap<>();
            byteCount = 0;
        }
        return taken.values().stream()
                .flatMap(devices -> devices.values().stream())
                .toList();
    }

    private static ClientObservation mergeObservations(ClientObservation earlier, ClientObservation later) {
        return new ClientObservation(
                later.userId(),
                later.clientId(),
                later.appMetadata(),
                later.ruleSet(),
                later.stream(),
                Math.min(earlier.connectedAtMillis(), later.connectedAtMillis()),
                Math.max(earlier.contactAtMillis(), later.contactAtMillis()),
                Math.max(earlier.syncedAtMillis(), later.syncedAtMillis()),
                later.state(),
                later.closeCause());
    }

    private static long estimateBytes(ClientObservation observation) {
        int characterCount = observation.userId().length()
                + observation.clientId().length()
                + observation.appMetadata().length()
                + observation.closeCause().length();
        return OVERHEAD_BYTES + (long) Character.BYTES * characterCount;
    }
}
