package io.sentinelsync.rpc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.sentinelsync.core.Futures;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sockets that a server may close to admit another, oldest first. A server that refused the newest socket at its
 * limit could be blocked by idle sockets, which need no credentials. The owner removes a socket when it closes.
 * Thread-safe.
 */
public final class EvictableSockets {
    @GuardedBy("this")
    private final Map<Channel, Long> bytesByChannel = new LinkedHashMap<>();

    @GuardedBy("this")
    private long totalBytes;

    /** Adds {@code channel}, which buffers {@code byteCount} bytes. If it is present, it keeps its age. */
    public synchronized void putSocket(Channel channel, long byteCount) {
        Long previous = bytesByChannel.put(channel, byteCount);
        totalBytes += byteCount - (previous == null ? 0 : previous);
    }

    public synchronized void removeSocket(Channel channel) {
        Long byteCount = bytesByChannel.remove(channel);
        totalBytes -= byteCount == null ? 0 : byteCount;
    }

    /** Closes the oldest socket. Returns false if there is none. */
    public boolean closeOldest() {
        return closeOldestAbove(-1);
    }

    /** Closes the oldest socket if all sockets together buffer more than {@code maxBytes}, and returns whether it did. */
    public boolean closeOldestAbove(long maxBytes) {
        Channel oldest = removeOldestAbove(maxBytes);
        if (oldest != null) {
            Futures.ignoreResult(oldest.close());
        }
        return oldest != null;
    }

    private synchronized @Nullable Channel removeOldestAbove(long maxBytes) {
        if (bytesByChannel.isEmpty() || totalBytes <= maxBytes) {
            return null;
        }
        Channel oldest = bytesByChannel.keySet().iterator().next();
        removeSocket(oldest);
        return oldest;
    }
}
