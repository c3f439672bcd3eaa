package io.sentinelsync.gateway.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.rpc.EvictableSockets;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of a node's requests until they are parsed. Requests whose token is not verified yet share one
 * budget. Verified requests share a second one, of which each user can take only a part. So neither an anonymous client
 * nor one user can block another user's request. Thread-safe.
 */
public final class UploadBudget {
    /** The smallest receive buffer that an incomplete request retains. */
    private static final int SOCKET_OVERHEAD_BYTES = 2048;

    private final EvictableSockets anonymousSockets = new EvictableSockets();
    private final long maxAnonymousBytes;
    private final long maxUserBytes;
    private final long maxTotalBytes;

    @GuardedBy("this")
    private final Map<Long, Long> bytesByUser = new HashMap<>();

    @GuardedBy("this")
    private long totalBytes;

    public UploadBudget(GatewayLimits limits) {
        maxAnonymousBytes = Math.max(1 << 20, limits.maxBufferedBytes() / 4);
        maxUserBytes = 2L * limits.maxRequestBytes() + HttpRequestHandler.MAX_HEADER_BYTES;
        maxTotalBytes = Math.max(limits.maxBufferedBytes(), 2 * maxUserBytes);
    }

    /** Records that {@code channel} buffers {@code byteCount} bytes, and returns how many sockets that has evicted. */
    int putAnonymousUpload(Channel channel, long byteCount) {
        anonymousSockets.putSocket(channel, SOCKET_OVERHEAD_BYTES + byteCount);
        int evictedCount = 0;
        while (anonymousSockets.closeOldestAbove(maxAnonymousBytes)) {
            evictedCount++;
        }
        return evictedCount;
    }

    void removeAnonymousUpload(Channel channel) {
        anonymousSockets.removeSocket(channel);
    }

    /** Throws LIMIT_EXCEEDED, and reserves nothing, if the user or the node would exceed its budget. */
    synchronized void reserveBytes(long userKey, long byteCount) {
        long userBytes = bytesByUser.getOrDefault(userKey, 0L) + byteCount;
        if (userBytes > maxUserBytes) {
            throw GatewayError.LIMIT_EXCEEDED.createException(
                    "The user's requests in progress exceed %d bytes, twice maxRequestBytes.".formatted(maxUserBytes));
        }
        if (totalBytes + byteCount > maxTotalBytes) {
            throw GatewayError.LIMIT_EXCEEDED.createException(
                    "The node's requests in progress exceed maxBufferedBytes. Retry later.");
        }
        bytesByUser.put(userKey, userBytes);
        totalBytes += byteCount;
    }

    synchronized void releaseBytes(long userKey, long byteCount) {
        bytesByUser.computeIfPresent(
                userKey, (key, userBytes) -> userBytes == byteCount ? null : userBytes - byteCount);
        totalBytes -= byteCount;
    }
}
