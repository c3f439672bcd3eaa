package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SourceAddress;
import org.jspecify.annotations.Nullable;

/**
 * What one node sees of its source.
 *
 * @param sentinel the sentinel at {@code address} if this cluster wrote it. It is null for any other sentinel, and if
 *     the request asked for no read
 */
public record SourceView(SourceAddress address, @Nullable SentinelId sentinel) {}
