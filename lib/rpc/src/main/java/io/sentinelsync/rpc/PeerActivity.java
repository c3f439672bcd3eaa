package io.sentinelsync.rpc;

import io.sentinelsync.core.Address;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** When each peer's last request or response arrived. A peer of feature level 1 sends no greeting and is not tracked. Thread-safe. */
final class PeerActivity {
    private final Map<Address, Long> receivedAtNanos = new ConcurrentHashMap<>();

    void recordMessage(@Nullable Greeting sender) {
        if (sender != null) {
            receivedAtNanos.put(sender.advertisedAddress(), System.nanoTime());
        }
    }

    /** A closed connection suggests that the peer has exited, so its earlier messages no longer count. */
    void recordClose(@Nullable Greeting sender) {
        if (sender != null) {
            receivedAtNanos.remove(sender.advertisedAddress());
        }
    }

    OptionalLong findReceivedAtNanos(Address peer) {
        Long nanos = receivedAtNanos.get(peer);
        return nanos == null ? OptionalLong.empty() : OptionalLong.of(nanos);
    }
}
