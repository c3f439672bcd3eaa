package io.sentinelsync.server.status;

import io.sentinelsync.gateway.GatewayStatistics;
import org.jspecify.annotations.Nullable;

/** What a node reports about itself. {@code gateway} is null without that role. */
public record NodeReport(
        boolean ready,
        boolean coordinator,
        long uptimeSeconds,
        long heapBytes,
        long freeDiskBytes,
        @Nullable GatewayStatistics gateway) {}
