package io.sentinelsync.simulator.wire;

import java.util.concurrent.ScheduledExecutorService;

/**
 * The connection on which a command arrived.
 *
 * @param isService whether its handshake named the replication service as the application
 * @param eventLoop its I/O thread
 */
public record Client(boolean isService, ScheduledExecutorService eventLoop) {}
