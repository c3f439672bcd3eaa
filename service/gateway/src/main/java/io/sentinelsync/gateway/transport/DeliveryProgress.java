package io.sentinelsync.gateway.transport;

import io.sentinelsync.rpc.TcpSendState;

/**
 * Derives from samples of a socket the time up to which its peer has received the stream's checkpoints. That time advances
 * only when the peer has acknowledged every byte that preceded it. No I/O, and not thread-safe.
 */
final class DeliveryProgress {
    private long syncedAtMillis;

    /** The time that {@code syncedAtMillis} takes once {@code awaitedBytes} are acknowledged. A busy socket is never empty. */
    private long awaitedMillis;

    private long awaitedBytes;

    /** Returns 0 until a checkpoint is acknowledged. */
    long getSyncedAtMillis() {
        return syncedAtMillis;
    }

    /** The kernel had accepted all checkpoints up to {@code writtenAtMillis} before {@code socket} was read. */
    void addSample(long writtenAtMillis, TcpSendState socket) {
        if (socket.acknowledgedBytes() >= awaitedBytes) {
            syncedAtMillis = Math.max(syncedAtMillis, awaitedMillis);
            awaitedMillis = writtenAtMillis;
            awaitedBytes = socket.acknowledgedBytes() + socket.unacknowledgedBytes();
        }
        if (socket.unacknowledgedBytes() == 0) {
            syncedAtMillis = Math.max(syncedAtMillis, writtenAtMillis);
        }
    }
}
